# Mounted images: where a reader's time goes

## Problem

With [stripes](partial-read-stripes.md), 500 one-core readers of 6% of the files in a 2 GB image had a p99 of 14.5 s. The target is 10 s, with at most 25% of the bytes from the
data servers, which sent 13%.

## Roofline

A trace shows that the loop device sends one FUSE read at a time, of up to 1 MiB. A reader makes about 300 of them for 102 MB of files.

| Limit | Arithmetic | Seconds |
|---|---|---:|
| The chain of reads | 300 round trips of 2 ms, and 115 MB of blocks at 80 MB/s | 2.0 |
| The reader's core | 155 MB in each direction at 80 MB/s, and the first touch of 145 MB at 4.4 s per GB | 2.6 |
| The data servers | One copy of 1.7 GB at 16 × 175 MB/s; row sets of 120 readers took five | 0.6 |

Each reader is also a server with one outstanding request, and such a closed queueing network keeps its cores about half busy. So about 5 s is attainable, plus the flush.

## 160 machines

160 one-core readers, 6 two-core data servers and one-core metadata servers. A script mounted a committed image with the benchmark's file sizes, on new mounts with empty caches. It did not
compare the bytes. One run for each row.

| | Median, s | p99, s | A reader's CPU, s | Fetched, MB | Servers |
|---|---:|---:|---:|---:|---:|
| Before | 9.6 | 11.5 | 5.1 | 181 | 14% |
| Changes 1 to 4 | 7.2 | 8.8 | 3.2 | 155 | 14% |
| The same, while `perf` ran on the metadata servers | 8.9 | 10.6 | 3.4 | 155 | 13% |
| Changes 1 to 4 and the prefetch | 7.6 | 9.8 | 3.3 | 156 | 15% |
| Changes 1 to 3 and the prefetch | 8.4 | 10.2 | 3.4 | 156 | 12% |

**The worst gap was in none of the guesses, and the simulator did not model it.** In the first 3 s a reader completed a tenth of its large reads, at 80 to 240 ms each instead of 18.
Readers and owners were waiting for pages of the extent map. Each made 25 queries, and the shard's leader answered only 1,000 to 1,500 a second, of which the packets cost more than RocksDB.
By that rate, 500 readers need about 10 s of one core.

## Changes

| | Change | By itself |
|---|---|---|
| 1 | No read-ahead after a seek until the window covers one read. A quarter of a 1 MiB read saved no round trip | 14% fewer bytes. Simulated p99 0.77 to 0.70 |
| 2 | Row sets of 16 rows instead of 3. At the start every read misses, so the servers were saturated | 0.70 to 0.63; the servers' share 15% to 7% |
| 3 | Large reads leave the memory cache at once, and are written with `O_DIRECT`. The mounted file system has its own copy | Not separated: with change 1, 37% less CPU time |
| 4 | Reads of up to 128 KiB use the data servers while those are faster. They are half of the chain and a tenth of the bytes | 0.63 to 0.63; on the machines 9% of the median and 4% of the p99 |
| 5 | The map comes in groups of 32 pages, which the leader compresses and caches | 2 or 3 queries instead of 25. Not timed by itself |
| 6 | A reader asks the servers when an owner is still fetching after 250 ms | With 3 slow owners of 60: 1.17 to 0.83 |
| 7 | An owner does not take its source for slow. It had compared whole chunks with single blocks | 60 readers: 0.76 to 0.70; the servers' share 29% to 26% |
| 8 | A member keeps its number at a new tracker. One had fetched two stripes, and 15.4% of the file | Below 15% again |

Rows 1 to 4: `peer_benchmark --readers 500 --data-servers 16 --size 500MB --range-blocks 64 --link-rate 150000000 --processor-rate 150000000`, one seed, in units of 3.5 s.
A larger file needs more than 30 GB of memory. With 180 readers and 1 GiB, these rates gave 9.6 s for 2 GB before and 8.1 s after, against the measured 11.5 and 8.8.
Rows 6 and 7: `--readers 60 --data-servers 3 --size 128MB --range-blocks 4 --link-rate 10000000 --stripes 24`, the mean of three seeds.

For the map, larger pages would have changed the grants and the cached records, and would cost a reader of a growing log 160 KB for each version. Peers cannot supply it, because nothing
would verify their digests.

## A real image

A Debian 12 root file system with a toolchain, 1.3 GB of ext4 with 21,611 files, on the same machines: a median of 8.5 s and a p99 of 11.7 s before, and 8.3 s and 12.0 s after changes 1 to 4,
with 8% and 20% from the servers. **That is no gain.** Its readers open 1,300 files, and wait for about 1,450 fetches of 3 ms. The slowest ones drew large files or had slow cores.

Larger fetches were replayed on the 160 traces. A fetch costs 3 ms and a megabyte about 20 ms of CPU time, so none of them was built. The [prefetch by density](image-prefetch.md) came later.

| Unit | Fetches | MB |
|---|---:|---:|
| 64 KiB | 1,463 | 144 |
| 128 KiB | 1,172 | 185 |
| 256 KiB from the third miss in a chunk | 1,129 | 194 |
| The chunk from its third miss | 825 | 261 |

## What failed

The figures are simulated p99s of 180 readers of 1 GiB.

- **Prefetching the stripe**, for the second time. Each miss earned four chunks, and each row started at another one. It gained 5 to 8% on fast simulated links, lost 15% at 10 MB/s, and was slower on the
  machines, where it also asked for the whole map sooner. It was not run again after change 5. Commit 0584bed has the code.
- **Spending the servers' share on large reads too:** 0.59 instead of 0.55.
- **A full read of read-ahead after each 1 MiB read:** 0.63 instead of 0.55. The wasted bytes cost more than the overlap saved.
- **90 stripes:** 0.54 instead of 0.55, for 87 more connections.
