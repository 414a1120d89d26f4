# Where the time of `farm_handoff.py` goes

`benchmarks/farm_profile.py` runs the same scenarios, and prints the phases, the link rates and the processor load. All figures are from an idle virtual machine with 32 cores,
24 readers in 3 racks and 1 Gbit/s, with [the penalty fix](primary-penalty.md) and a first version of [early fetches](early-fetches.md), which made no difference at this size and now start above 256 readers.

## 500 MB

One run each, in s from the last `write()`. The link needs 4.0 s. A cell with three times has the median, the 90th percentile and the last reader.

| Scenario | Ratio | Duration of the writes | Last `open()` returns | Readers end | Writer's link | Readers' links | Processors before; after the grant |
|---|--:|--:|--:|---|---|---|---|
| `dirty` | 1.28 | 0.88 | 3.46 | 5.05, 5.09, 5.11 | 96 to 99% | 96 to 99%; 90% after the grant | 66%; 94 to 97% |
| `dirty`, with a slow writer | 1.11 | 2.56 | 1.77 | 4.34, 4.43, 4.46 | 90 to 97% | 92 to 99% | 74%; 75 to 94% |
| `racks` | 1.27 | 0.91 | 3.48 | 4.97, 5.03, 5.07 | 91 to 97% | 95 to 99% | 69%; 89 to 95% |
| `slow_nodes` | 1.30 | 0.95 | 3.87 | 5.11, 5.16, 5.19 | 82 to 92% | 95 to 99% | 66%; 81% |
| `paused_nodes` | 1.26 | 0.85 | 3.76 | 4.98, 5.02, 5.03 | 79 to 97% | 95 to 98% | 61%; 79 to 86% |
| `renamed` | 1.10 | 1.32 | 3.22 | 4.19, 4.25, 4.38 | 87 to 95% | 90 to 97% | 65%; 81% |
| `paced` | 0.28 | 5.71 | 0.07 | 0.98, 1.03, 1.11 | | | 74 to 88% after it |

The very first `dirty` run on the new machine took 2.26, with 20 CPU-s/GB in the readers instead of 7, probably because it touched the machine's memory for the first time.

The 1.11 s that the first row exceeds the link's time:

| Part | s | Least, estimated |
|---|--:|--:|
| The start: revoke, first step, tracker and the first levels of the swarm. The links carry 69% for 0.5 s | 0.16 | 0.05 |
| Headers, acknowledgements and idle links until the grant | 0.05 | 0.04 |
| Downloads that compete with the reads for the processors | 0.10 | 0 |
| **The rest of the applications' pass over their caches, after the last chunk has arrived** | **0.80** | 0.01 |

The guess was that the writer's link or the relay chain loses the time. Both are within 4% of the link's rate. But `open()` returns only after the flush, and the application then still has to read every byte.
So a handoff takes the longer of the download and of the flush plus that pass. One reader's pass takes 0.4 s. Here 24 share one machine and need 1.0 s, as `paced` shows, or 1.6 s while they also download.
The simulator misses this because its reads cost no time. A slower writer has less to flush, which is why the second row is better.

| Roofline, with 0.88 s of writes | `dirty_ratio` |
|---|--:|
| This protocol on this machine: a flush of 3.2 s, the pass of 1.0 s, and 0.4 s of processor time for the remaining downloads | 1.15 |
| This protocol on separate machines, or with reads during the flush | 1.03 |

## Attempts

Alternately on one running cluster, with the constants changed at run time. Medians of 2 or 3 runs for `dirty`, and of 5 or 6 for `medium`. No change exceeds the noise.

| Change | `dirty_ratio` | `medium_ratio` |
|---|--:|--:|
| None | 1.30 | 2.29 |
| Early fetches, which the other rows include | 1.29 | 2.31 |
| A minimum window of 7; 6 | 1.28 | 2.33 |
| A minimum window of 3 | 1.25 (1.32, 1.19) | 2.33 |
| 1.5 readers of each chunk at the servers, instead of about 3; 6 | 1.29 | 2.31; 2.31 |
| At most 1; 2 reads from the servers for each member | | 2.35; 2.33 |
| No random order; the nearest quarter of the predecessors | | 2.32; 2.36 |

With 1.5 readers at the servers, `slow_nodes_ratio` was 1.26, 1.56 and 1.22, and `paused_nodes_ratio` 1.32 and 1.27.

## What stands in the way

**`dirty`, `racks`, `slow_nodes`, `paused_nodes`, `renamed` and `paced`: the pass.** Either it gets [cheaper](cycles-per-byte.md), or it overlaps the flush. Two designs for that were considered and not built:

| Design | Obstacle |
|---|---|
| Serve reads and `fstat` under the stage grant | That grant is not logged and never revoked. A writer without space may fail the waiters and truncate, and a reader that has not yet heard of it would return old bytes (I3, I6) |
| Grant the shared bits while the writer keeps the right to commit its intent | Sound, but a gap in the map would no longer be a hole (I2), for every user of the map. It needs a new logged state, a revoke at the writer's eviction, and its Spin model |

The second is worth the pass: 0.8 s/GB on a reader of its own, which is a tenth of the link's time at 1 Gbit/s and all of it at 10 Gbit/s. It cannot help `renamed` and `paced`, whose readers open the file after the flush.

**`medium`: 2.29, or 914 ms where 880 are allowed.** The writes take 101 ms, and the rename returns 352 ms after them: 453 for an upload of 403. The swarm then takes 551 ms for 403.
In a trace, its first four intervals of 40 ms deliver 13, 51, 70 and 97 of 114 chunks, because six servers are the only holders and share their links among all first requests, which take up to 80 ms and later 200.
The last reader ends 60 ms after the median. A sender that completes one chunk before it starts the next should shorten the start; the simulator's links do so, and it takes 1.2 times the link's time, against 1.37.
That needs a signal from the transport when a frame has been acknowledged, and was not built. A subscription avoids the second transfer.

**`small_ms`: 57 to 59, where 50 are allowed.** The rename returns at 15 ms (roofline 10), the last `open()` at 26 to 29, and the fetch takes 33 (roofline 24). Three replicas and the relays share their links among ranges in the same way.

| Change, medians of 20 handoffs | ms |
|---|--:|
| None | 59 |
| Half as many members at the servers; twice as many | 62; 58 |
| 2; 8 ranges at a time from the servers, instead of 4 | 59; 59 |
| A fan-out of 3 | 63 |

**`loaded_small_ms`: 169, where 100 are allowed.** Its maximum of 197 meets the target in that one run. The [profile and prototypes](small-files-beside-a-swarm.md) stand: the servers' links are 75% busy, and TCP gives a small range no priority.

**A round trip of 2 ms: slow start is the smaller part.** Medians of 11 handoffs by rename, with `net.ipv4.tcp_slow_start_after_idle` set in each network namespace:

| Its value | 4 KB, ms | 1 MB | 10 MB |
|---|--:|--:|--:|
| 1 | 13.5 | 60 (52 to 82) | 107 (92 to 118) |
| 0 | 14.6 | 51 (35 to 82) | 102 (97 to 108) |

So the earlier guess, that this setting would meet the targets of 25 and 50 ms, was wrong for a new cluster. Each of the many connections must still grow its window once, and the fastest round
is at the 30 ms that [the serial steps](small-handoffs.md#slow-start) need. 10 MB was not traced.
