# KB621: a former spare finishes its cancelled backfill

Found by an independent test, run by a model. After two data servers had restarted together, the cluster was still degraded 240 s later, and a server that had never failed was `recovering`.

It had become a spare for some seconds. Its pass never checked its membership again, so it copied the whole copyset, once for each listing, while it deleted the same chunks as strays.
It reconciled one copyset at a time, so all others waited. The destination of a cancelled move did the same.

| Change | Reason |
|---|---|
| `ChunkCopier` copies no chunk of a copyset in which the server is no active member | One rule for spares, moves and damage repair. A check for each page would still copy 4,096 chunks |
| Backfills have their own task | A backfill that is *not* cancelled also takes hours, and kept the server from reconciling after another member's restart |
| A pass is repeated if a listed chunk is absent and the epoch has changed | Copies come from the members that are active now. If the listed one had just been marked down, the rest of its listing counted as garbage. Read from the code; no test |

One task for each copyset was not built: all backfills of a server would then end late, instead of one after the other.

Cost: a server can copy 16 chunks at a time instead of 8, while both tasks have work.

**KB484** had this symptom, in a run in which a replaced server had returned. That run cannot be repeated, so the common cause is likely but not proven.

Tests: `former_spare_finishes_cancelled_backfill.py`, and `SlowBackfillTest` with the default replacement delay.
