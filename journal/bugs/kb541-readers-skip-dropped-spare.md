# KB541: readers skip a spare that the map has dropped

Found while fixing [KB540](kb540-readers-skip-replaced-spare.md), and shown on real processes by an independent test, run by a model.

| Case of `replaced_unfilled_spare_gives_eio.py` | Symptom |
|---|---|
| A spare acknowledges a chunk, fails before its backfill ends, and is replaced after the delay. The other copy is damaged | `EIO` instead of a wait for the spare. Nothing was lost |
| `CASE=write`: two unfilled spares are down | The copyset takes no write for the replacement delay, 10 minutes by default |

A member of the map named one replaced server. The successor of an unfilled spare kept the name of the original member, so the spare vanished from the map.
The fix of KB540 only postponed that until the replacement delay, which caused the second case.

| Option | Result |
|---|---|
| Never replace an unfilled spare before its abandonment | Makes the second case last an hour. Not built |
| Turn `replaced_server_index` into a list | Loses which server has the claim to the position, which [KB622](kb622-former-member-keeps-position.md) needs. Not built |
| A second field, `former_spare_indexes` | Chosen. Readers, reconciliation, moves, `server remove` and restores treat both fields alike, through `list_predecessors()` |

Each server that leaves a position now stays in the map until the position's member is complete, or until it has been down for an hour. The rule of KB540 is gone.

Cost: the cluster map has format version 2; version 1 is still read. A read of a chunk that no member has waits for more servers.

Tests: the script with both cases; `UnfilledSpareTest`, with the default delay; `MapPlannerTest.EachUnfilledSpareIsASourceUntilItIsAbandonedOrHasACompleteSuccessor`;
`MemberSelectionTest.FormerSparesThatMayHaveChunksAreRestored`.
