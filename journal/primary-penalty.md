# A slow data server left two primaries

## Problem and roofline

`slow_nodes_ratio` and `paused_nodes_ratio` [got worse](swarm-scheduler.md#missed-targets) with the swarm scheduler. The first guess, that a rack waits for its entry's read from the slow server, was wrong:
for a file that is already stored, the simulator takes 1.10 with the slow server and two slow readers. Only a file that is still being uploaded is affected.

During that upload the data servers send two copies to each other, and about three to 24 readers. Five healthy servers have five links, so the load must be even.

## Profile

Link counters of `benchmarks/farm_handoff.py`, every 0.2 s, with 12 readers in 3 racks at 1 Gbit/s. Percent of the link's rate; server 0 is the slow one.

| Interval | Writer | Sent by servers 1 to 5 |
|---|--:|---|
| Before the readers start | 96 | 9, 1, 1, 67, 84 |
| 0.4 s later | 68 | 59, 67, 72, 99, 100 |
| Another run, before the readers start | 98 | 1, 31, 34, 29, 100 |
| That run, 1 s later | 14 | 15, 69, 100, 98, 99 |
| With the fix, before the readers start | 99 | 34, 50, 42, 44, 41 |

The simulator's log of each write shows why. A hedge overtook a write that waited for the slow member, and the writer penalized that write's *primary* for 3 s.
Soon three of the five healthy servers had a penalty, and the other two forwarded every chunk while they also served readers. Their writes took 300 to 500 ms, so the slow
server no longer counted as slow and got new writes. The readers followed the upload at 60 to 80% of the link's rate. A silent member has the same effect.

This defect is older than the scheduler. Why the scheduler made the figures worse was not established.

## Options

`peer_benchmark --size 200MB --racks 3 --uplink-factor 20 --latency-us 100 --dirty --dirty-write-rate 10`, with 24 readers. Means of seeds 1 to 4. A healthy run takes 1.06.

| Option | `--slow 2 --slow-servers 1` | `--dying 2 --dying-servers 1` |
|---|--:|--:|
| Before | 1.31 | 1.22 |
| **Penalize the member with the highest latency, if that is at least half of the attempt's age** | 1.13 | 1.14 |
| Penalize it only if it counts as slow or silent | 1.14; but 1.41 against 1.14 in one run with 12 readers | 1.15 |
| The fix, and replicas chosen by latency | 1.14 | 1.16 |
| That, and copysets chosen by latency | 1.31 | 1.27 |
| The fix, and 1 or 2 readers of each chunk at the servers | 1.12 | 1.13 |
| The fix, and the servers count as busy at 1.5 times the peers' time | 1.13 | 1.13 |

Without the fix, neither a minimum write window of 8 MiB nor a slow server's threshold of 1.5 times the median helped.

| Other cases, one run for each seed | Before | After |
|---|---|---|
| 500 MB, slow nodes, seeds 1 and 2 | 1.15; 1.20 | 1.04; 1.09 |
| 500 MB, dying nodes | 1.03; 1.07 | 1.03; 1.02 |
| 500 MB, healthy | 1.03 | 1.03 |
| One reader, a slow server | 1.09 | 1.03 |
| 1 GB/s, 500 MB, a slow server | 1.23 | 1.24 |

`--dirty` alone is a poor model of this handoff. Its single write is uploaded in a scrambled order, and its readers can stage only part of the file, so they idle: 1.45 for a healthy cluster.

## Real processes

12 readers in 3 racks, in alternating runs on a machine with a load average of 90 to 430. Medians, with the range and the number of runs.

| | Before | After |
|---|---|---|
| 320 Mbit/s, 200 MB, `slow_nodes_ratio` | 1.55 (1.44 to 1.70; 6) | 1.41 (1.37 to 1.54; 6) |
| 320 Mbit/s, 200 MB, `paused_nodes_ratio` | 1.43 (1.30 to 1.48; 6) | 1.36 (1.29 to 1.42; 6) |
| 1 Gbit/s, 500 MB, `slow_nodes_ratio` | 1.40 (1.34 to 1.82; 6) | 1.63 (1.27 to 2.23; 8) |
| 1 Gbit/s, 500 MB, `paused_nodes_ratio` | 1.33 (1.21 to 1.54; 6) | 1.47 (1.23 to 1.65; 8) |

**At 1 Gbit/s the runs with the fix were slower.** In the slow ones no link was full, and the processors were 98% busy when sampled, so the likely cause is the machine's load. That is not proved.
The lower rate needs a third of the processor time per second. Both settings miss 1.25.

## On an idle machine

24 readers at 1 Gbit/s and 500 MB, alternately on one running cluster, with the rule selected at run time:

| | Penalize the primary | Penalize the delaying member |
|---|---|---|
| `slow_nodes_ratio` | 1.44, 1.28, 1.26 | 1.26, 1.42, 1.37; 1.30 on another cluster |
| `paused_nodes_ratio` | 1.28, 1.30 | 1.34, 1.29; 1.26 on another cluster |

The medians are worse with the fix, but the ranges overlap, and a healthy cluster took 1.11 to 1.31 in that series. The [pass over the cache](large-handoff-profile.md) dominates these figures.
The fix is applied, because the defect is visible in the link counters, and the deterministic comparison gains 0.18 and 0.08. A gain on real processes at 1 Gbit/s is **not shown**.

The fix has no test on a real cluster. With 12 real readers, the two racks of four that had a slow reader finished about 0.5 s after the third; that was not traced.
