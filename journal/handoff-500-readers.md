# Staging, stripes and pieces on 522 machines

## Problem

[Source selection](source-selection.md), [transfer during the flush](transfer-during-flush.md), [stripes](partial-read-stripes.md), [compression](compression.md) and
[pieces](pieces.md) were developed in the simulator and on at most 64 readers. This was their first run together with 500.
[Performance](../docs/performance.md#handoff) has the set-up. Each figure is one run. [A later entry](fan-out-rate.md) explains the low link rate.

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

## Not measured

Power loss during the 4 GB handoff, twenty concurrent writers, `--peers off` with 500 readers, and real files at 300 Mbit/s.
