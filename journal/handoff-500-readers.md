# Staging, stripes and pieces on 522 machines

## Problem

[Source selection](source-selection.md), [transfer during the flush](transfer-during-flush.md), [stripes](partial-read-stripes.md), [compression](compression.md) and
[pieces](pieces.md) were developed in the simulator and on at most 64 readers. This was their first run together with 500.
[The earlier figures](speed-before-0.5.0.md#handoff) have the set-up. Each figure is one run. [A later entry](fan-out-rate.md) explains the low link rate.

## A crash that needs more than 64 peers

In the first attempt, 8 of 500 mounts died in the third round of 100 MB. The connection table holds 64 peers. A reader selected a source and then connected
to further ones, which displaced the selected entry from the full table. No test and no run with 64 readers could fill the table. The entry is now pinned,
and `PeerTableTest` crashes without that. A bound that only a large run reaches needs its own small test.

## Results

| p99, s | 0.1.0, on an earlier cluster with 30 shards | Now | Median `open()` now |
|---|---:|---:|---:|
| 1 MB | 14.0 | 0.98, and 0.92 in the first attempt | 0.26 |
| 100 MB, by round | 14.7 | 5.0, 3.7, 4.0 | 1.25 |
| 4 GB | 78.3, at a median link of 96 MB/s | 85.5, at 57 MB/s | 3.0 |
| 2 GB, mounted | 26.4 | 14.5 | 1.0 |
| 4 GB at 300 Mbit/s | | 143.8 | 110.7 |

- **4 GB is no faster in seconds.** The link test was 40% lower, but it lasted only 6 s and began with new connections. A slower network and a
  poor measurement cannot be told apart, because 0.1.0 did not run this case on these machines. The slowest link needed 118 s by that test, and its reader finished sooner, so the test was too low at least there.
- **The first packet was no problem here**: a first connection took 30 ms. The earlier cluster had delays of seconds, so the first two rows overstate the gain by an unknown share.
- **At 300 Mbit/s staging works.** The flush alone took 110 s, and reading afterwards would add 107 s. The median reader finished 26 s after its grant.
  The likely cause is that the application must then read 4 GB from the cache disk, on a machine with 4 GiB of memory; it was not profiled.
  One reader's benchmark process stopped sending messages, and its logs were not saved.
- With an unlimited link, the 4-core writer uploads nearly as fast as it writes, so only 0.6 GB were dirty.

## Rebuilt files are bound by the cache disk

The guess was that receiving 3% of the bytes would make the handoff several times faster. It gained only 8 to 22% over an empty cache.
Two seconds of one reader's core during the rebuilt ext4 image:

| Threads | Share |
|---|---:|
| Disk; a third of that is the first touch of new pages | 38% |
| Idle | 31% |
| Network, and the tunnel | 15% |
| Compute | 5% |
| Client loop, FUSE and the benchmark | 9% |

Each byte is read from the cache, decompressed, hashed and written again uncompressed. Not tried: caching an assembled chunk as references to its sources,
reading sources with `O_DIRECT`, and a deeper window for the idle time.

## Not measured in that run

Power loss during the 4 GB handoff, twenty concurrent writers, `--peers off` with 500 readers, and real files at 300 Mbit/s.

## The second run

Commit cc6ccb5 added the changes of [the fan-out rate](fan-out-rate.md), [the reader's CPU](reader-cpu.md) and [mounted images](mounted-images.md). It ran on a new cluster whose
metadata servers had two cores. The old commit did not run beside it, so the gain of each change comes only from those entries' smaller runs.

| p99, s | First run | Second run | Median `open()`, first; second |
|---|---:|---:|---:|
| 1 MB | 0.98 | 0.75 | 0.26; 0.20 |
| 100 MB, by round | 5.0, 3.7, 4.0 | 2.7, 2.1, 2.1 | 1.25; 0.35 |
| 4 GB | 85.5, with 0.6 GB dirty | 58.8, with 3.9 GB dirty | 3.0; 9.8 |
| 2 GB, mounted | 14.5 | 8.5 | 1.0; 0.7 |
| 4 GB at 300 Mbit/s | 143.8 | 133.6 | 110.7; 111.0 |

- **Wrong guess: the first run's link test was poor.** Our own limit on the send buffer had slowed it, and every transfer with it.
- **Wrong guess: direct cache reads would remove the time after the grant at 300 Mbit/s.** It fell only from 26 to 22 s. The median and the p99 are 0.4 s apart, although the
  machines differ in speed. That suggests that the swarm lags the flush, rather than a cost in each reader. It was not profiled; the staged bytes at the grant would tell.
- No read failed at 300 Mbit/s. The one failure of the first run, and one in a later run with 64 readers, remain unexplained.
- **The power loss missed the leader.** We assumed that the first server leads a new cluster's only shard, but the second had won the election 20 s earlier. Ask `capfs status` first.
- With twenty writers, the small files' medians were 0.45 and 0.63 s, but their p99s 2.4 and 4.1 s. The median `open()` took under 0.2 s, so the typical flush is not the cause.
- Without peers, a reader of 1 MB among 500 received up to four copies. With peers it was two.
