# KB334: one slow data server of three nearly stopped all writes

**Found by** a fault test on shaped links, run by a model.

**Cause.** A write needs every active member, and only silence or a failing disk excluded one. `status` said healthy.

**Fix.** Primaries report a member that keeps lagging behind the quorum. The leader excludes it like a dead one, and `status` calls it slow.
[The protocol](../../docs/protocol/data.md#failure-detection) has the thresholds.

| Option | Judgement |
|---|---|
| Acknowledge at a quorum | Not built: reconciliation relies on every active member having each acknowledged chunk |
| Exclude by the ratio of latencies alone | In a saturated cluster the whole queue forms at the weakest server, however small the difference. `exclude-saturated-server.patch` shows that |
| **That ratio for 3 s, and a total throughput below a quarter of the quorum's rate for one chunk** | Chosen. A loaded machine lowers the quorum's rate too |

**Numbers.** `slow_data_server_stalls_handoff.py`, one run each on a loaded machine: 19 of 128 MiB in 30 s before, and all in 16.8 s with the first version. The final one passed 8 of 8 runs, each within 19 s including the cluster's start. A dead server costs 3.1 to 3.7 s.

**Failed attempts.** The first version failed 1 of 3 runs, and the second 2 of 4.

- It required late writes whose starts were 3 s apart. But once all uploads of the only client wait, no write starts. A lag of 8 s now suffices too.
- Writes whose primary was the excluded server waited for hedges, because it still answers pings. They are now repeated at once.
- It counted latencies from the start of a write, although the other members wait while one is silent. That was read from the code, not observed.

**Cost.** New chunks have two copies during the exclusion. A server that stays slow delays writes again after each exclusion, whose duration doubles from 15 s to 10 minutes.
A server is not excluded while another member of one of its copysets is down or incomplete.

**Tests.** That script, and `SlowServerTest`.
