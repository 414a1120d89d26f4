# Large swarms ran at 80% of the link's rate

## Problem and roofline

800 to 3,000 simulated readers, and 483 real ones at 300 Mbit/s, all advanced together at 75 to 82% of the link's rate, with idle processors and servers.
The roofline is one link time plus the depth of the swarm, about 12 hops of 10 ms for 3,000 readers. It needs every uplink to be busy, because each member must upload one copy.

## Profile

`peer_benchmark` with 400 readers in 10 racks, a log of every transfer, and a hash of only the start of each block, which makes the run faster. Links have 100 MB/s.

| | Median | 90th percentile |
|---|--:|--:|
| A transfer, of which 10 ms are link time | 59 ms | 116 ms |
| Transfers between peers on a chunk's path to a member | 4 | 6 |
| Holders that a member knows when it starts a transfer | 1 | 3 |

A chunk needed about 450 ms from its first transfer to its last, and the read-ahead of 32 MiB lasts 335 ms. So members waited for chunks, and took each from its first holder, however long that one's queue was.
Over 45 chunks, members uploaded between 21 and 73.

## Options

400 readers, 10 racks, 12 data servers, 3 readers of each chunk at the servers, 130 MiB, and connections to all sources from the start. One run each. Times are the 99th percentile over the link's time.

| Option | Rate after the start, % | Time |
|---|--:|--:|
| Before | 86 | 1.40 |
| Queries prefer the sources with short transfers | 86 | 1.42 |
| An oracle for each holder's queue, in queries and transfers | 90 | 1.33 |
| The oracle, and at most 3 transfers from a holder | 88 | 1.32 |
| The oracle, at most 2, any holder, and no window for urgent chunks | 74 | 1.55 |
| A read-ahead of 64 MiB | 94 | 1.33 |
| **Lower ranks start 8 MiB earlier for each level after them** | 94 | 1.29 |
| 12 MB for each level, and a lead of up to twice the position | 80 to 95 | 1.40 |

The wrong guess was that the choice of the holder matters most: even exact queue lengths gain half as much as time does. A longer read-ahead for all doubles the pending queries,
and would have to grow with the swarm. The lead adds 12 MiB on average at any size, because half of the members are in the last level.

## The lead alone was not enough

| 320 readers, 8 racks, 8 data servers, 150 MiB | Time | Copies per rack |
|---|--:|--:|
| Before | 1.32 | 1.14 |
| A minimum window of 8 | 1.33 | 1.13 |
| That, and connections to all sources after 16 MiB instead of 128 | 1.30 | 1.13 |
| Those and the lead | 1.30 | 1.38 |
| Early fetches wait for a source in their rack (removed) | 1.30 | 1.38 |
| The lead grows at half the rate of the read | 1.29 | 1.30 |
| **That, and half as many readers at the servers** | 1.28 | 1.07 |

The additional copies came from no peer, and no metric of fetched bytes had them, so they are hedged reads from the servers. The servers already carried 75%, and early fetches queued there.
With 3,000 readers that made the rate fall to 34% for a time, and the lead alone left them at 1.48.

The window rests on 483 real readers of a dirty file of 1 GB at 300 Mbit/s, where the link needs 27.9 s. One run each, with the first version of the lead. Each last reader had lost over half of its processor to the host.

| | Median, s | 99th percentile | Maximum |
|---|--:|--:|--:|
| Before | 35.3 | 35.6 | 36.2 |
| The lead | 34.2 | 34.7 | 46.8 |
| A minimum window of 8 | 33.9 | 34.2 | 35.1 |
| Both | 31.7 | 32.9 | 37.5 |
| Both, and 10% of the members at the servers instead of 3% | 30.6 | 31.8 | 36.2 |

The last row suggests that halving the servers' share costs time where they have slack. The share does not follow their measured load.

Smaller swarms keep the earlier rules for the lead. It changed nothing for 24 real readers and for 160 simulated ones, and 24 simulated readers at 10 Gbit/s took 1.21 with it instead of 1.11.

## Result

| Readers; racks; data servers; size | Before | After | Copies per rack |
|---|--:|--:|--:|
| 320; 8; 8; 150 MiB | 1.32 | 1.28 | 1.07 |
| 600; 15; 12; 150 MiB | 1.44, with a window of 8 | 1.31 | 1.07 |
| 500; 12; 16; 300 MiB, staged during the flush | 1.18 | 1.20; the median fell from 1.16 to 1.14 | 1.09 |

Their rate is now 84 to 98% after the start. The start still costs about 0.2 s, while the first chunks pass all levels, and the last reader ends 0.1 s after the median.

**3,000 readers meet the target of 1.3**, in one run of seed 1. With the lead alone, the first and the last reader were up to 125 MiB apart, and now 36. A run takes about 20 minutes.

| `--readers 3000 --racks 75 --data-servers 32 --size 400MB` | Median | 99th percentile | Copies per rack |
|---|--:|--:|--:|
| 9c9a912 | | 1.49 | 1.14 |
| The first version of the lead alone | 1.28 | 1.48 | 1.20 |
| **All changes** | 1.17 | **1.21** | 1.05 |

The traces and the sweeps of constants are commit 6cd5617.
