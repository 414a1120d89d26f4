# Routing around a slow data server

## Problem

With one of six data servers at a tenth of the link rate, a handoff took 1.8 to 3.5 times the link's time. A writer chose the copyset with the fewest pending writes,
so the slow server always had its share of them. Hedges came after 750 ms, and not at all while two transfers advanced ([KB332](bugs/kb332-own-commit-delays-renewals.md)).
The leader excludes a server only after 3 s ([KB334](bugs/kb334-slow-data-server-stalls-writes.md)). The five healthy servers could carry the upload at the link's rate.

## Options

| Option | Judgement |
|---|---|
| Shorter hedge delays | Not built: they cannot tell a slow server from the client's own slow link, which was KB332 |
| The primary names its slowest member in the reply | Not built: that reply waits for the slow member, and a paused primary sends none |
| Acknowledge at a quorum | Not built, see KB334 |
| **The client compares the servers' latencies, pending transfers included** | Chosen. It needs no message, and a delay on the client's link raises all latencies alike |

A write is charged to all members of its copyset. A healthy member is cleared by any later write that completes in another copyset.

## Measurements

`SlowServerAvoidanceTest`: 120 MiB, six at a time, one server at a fiftieth of the rate. Times are multiples of the link's time, for two seeds.

| | Before | After |
|---|---|---|
| Writes | 5.37; 4.32 | 1.10; 1.13 |
| Reads | 1.03; 1.03 | 1.01; 1.01 |

Independent reads lost little before, but a sequential reader waits for its slowest chunk.

`farm_handoff.py` with 8 readers, 500 Mbit/s and 200 MB, one run each on a loaded machine: `slow_nodes_ratio` fell from 2.16 to 1.43 and `paused_nodes_ratio` from 1.53 to 1.42.
`dirty_ratio` was 1.40 and 1.41.

## Cost and limits

A healthy server that loses packets may count as slow for 2 s. New chunks then go to the other copysets. If every copyset contains the slow server, as with three servers,
only its exclusion helps. Clients that avoid a server give the primaries no reason to report it, so `status` may not call it slow.
