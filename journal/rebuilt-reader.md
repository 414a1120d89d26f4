# The cost of a rebuilt file on a one-core reader

## Problem

A reader that received 4% of a rebuilt tar file took 9.9 s, against 10.8 s with an empty cache. We [blamed the cache disk](handoff-500-readers.md), and planned to cache
an assembled chunk as references to its sources.

## Roofline

A small test program on three one-core virtual machines with 4 GiB, in CPU-seconds per GB:

| Operation | s/GB | Rate |
|---|---:|---:|
| First touch of memory, in small or huge pages | 3.2-4.8 | |
| Buffered read from the disk; buffered write | 3.7-4.2; 4.0-5.4 | 184-269 MB/s |
| `O_DIRECT` read of 400 KiB, at depth 1; at depth 4 to 16 | 0.07-0.09; 0.02-0.06 | 2.7-2.9; 4.1-5.5 GB/s |
| `O_DIRECT` read of 32 KiB, at depth 1; at depth 16 | 0.7-0.8; 0.3-0.4 | 0.5; 2.0 GB/s |
| `O_DIRECT` write of 400 KiB or 1 MiB | 0.06-0.20 | 1.7-3.0 GB/s |
| Zstandard compression; decompression | 2.6-3.7; 0.6-1.1 | |
| BLAKE3; XXH3; `memcpy` | 0.22-0.26; 0.04-0.11; 0.07 | |
| `read()` of a hole through FUSE | | 5.6-5.9 GB/s |

The disk was never slow. The page cache was, because the host supplies each fresh page through a fault. Writing an assembled chunk directly costs about 0.3 s/GB with its
copy and checksum, so we did not build references: they would save only that, and would need a new format, a bound on the chain and eviction that follows dependencies.

The reader's 31% of "idle" time was not a lack of requests either. A window of 16 MiB was no slower than one of 32 MiB.

## Steps

The tar file of 0.83 GB and 64 readers, one run each. The CPU time is that of the whole machine, for two readers. The first row is from another cluster.

| | Rebuilt: p99; median, s | CPU, s | Empty cache: p99, s |
|---|---:|---:|---:|
| Before | 9.9; 7.5 | 5.9, 5.7 | 11.3 |
| Direct reads, and no buffered writes on a small machine | 8.4; 7.0 | 5.7, 5.8 | 11.3 |
| Forwarded ranges, and fewer list requests | 6.9; 5.9 | 5.3, 5.0 | 10.7 |
| The same with half the memory cache and half the window (not adopted) | 6.5; 5.7 | 4.9, 5.0 | 10.1 |

**Direct reads** gained much less than the roofline suggested, because the old version is only 0.33 GB when compressed. `cachestat` decides, so that recently
written pages are still used.

**Forwarded ranges.** Each relay compressed the requested ranges again (0.3 to 0.4 s), and each chunk took two requests through a tunnel that costs CPU time per packet.
But readers with the same old version lack the same ranges. So a peer now sends the ranges that it received along with the list, and the median reader requested ranges for
36 of 801 chunks. Such an offer is wasted on a reader with another version, so it is accepted only within a budget that reuse refills.

**List requests.** The tar file has some duplicate content, and each similar chunk allowed four more requests. A reader with an empty cache made about 395 for 792 chunks, and
assembled about 27. The allowance is now one.

**Decoding in the matcher.** Many disk threads decompressed whole source ranges at the same time, on one core. Now the one compute thread decodes each block
when it needs it. A reader pinned to one core of a large machine showed no difference: 2.2 to 2.8 CPU-seconds against 2.5 to 2.8. With 64 readers, on a third cluster and a
later commit, the p99 fell from 7.2 to 6.3 s and the median from 6.4 to 5.9 s. That is one run each, and from the first `write()` the gain is only 0.5 s.

## What remains

Decompressing the old version takes 1.1 to 1.2 of about 5 CPU-seconds, and the rest of the profile is flat. Later rebuilds avoid it, because assembled chunks are cached uncompressed.
The slowest machine sets the p99, which varies: the rebuilt ext4 image took 7.6 s without a link limit and 6.8 s with one.

## No gain

| Attempt | Result |
|---|---|
| Decompressing into a buffer that stays in the CPU's cache, and then copying | 0.70-0.93 s for 768 MiB, against 0.66-0.87 s in place |
| A minimum match of 7 bytes, for faster decompression | Within that noise, and 41.2% of the size instead of 40.2% |
