# Zero elision and compression

## Problem

Links limit a handoff, and every byte of an image crossed them. A third of the test corpus's ext4 image is zeros, and the rest compresses to under 40%.
[Block encoding](../docs/formats/block-encoding.md) describes the result.

## Decisions

**The unit is the 64 KiB block.** It is already the unit of verification and of partial reads. Frames of 1 MiB gave 38% instead of 40% for the tar file,
but a reader of one block would fetch 16.

**A block of zeros has the encoded size 0 and an ordinary hash.** A hole in the extent map would save the request, but would add extents to the shard and change
`st_blocks` and `SEEK_HOLE` at a flush. With the hash, lost bytes cannot be mistaken for zeros. A chunk of zeros still costs a request and 4 KiB on each server.

**Zstandard at level 1.** `zstd -b -B64K` on the 830 MB tar file, on one core of a loaded machine:

| Level | Size | Compression, MB/s | Decompression, MB/s |
|---|---:|---:|---:|
| `--fast=1` | 44.1% | 380 | 1,086 |
| 1 | 39.6% | 271 | 890 |
| 3 | 37.9% | 185 | 1,055 |

**The queue decides whether to compress.** The first design compared the measured link rate with the cores' compression rate. It was dropped before it was built:
a writer that is limited by compression never observes that its link is fast. Instead, each of the 32 upload slots either waits for compression or for the servers,
and the stage that holds 24 is the bottleneck. Only unit tests cover the switch to plain bytes, because no test machine had a link that was faster than its CPU.

**Loopback is an exception.** There the readers and servers share the writer's cores, which the queue does not show. `--compression on` raised the time from the first
write to the last read of the tar file from 2.9 to 5.2 s (one reader, loaded machine, one run). So a local writer compresses only while its uploads are slow.

**Old records need no migration.** The store's two new slot fields were zero padding, and zero means plain blocks without a piece list. The cache's slots had no room,
so their size grew. Changing the cache's binding would have changed the keys of its metadata records, so the checksums identify the slot size instead.

## Bytes and CPU time

`capfs bench handoff --new-file` with one reader on one machine, one run each. `--compression off` leaves only zero elision. Corpus B was not used for tuning.

| File | MiB | On one server with zero elision, MiB | With compression too | Writer CPU-s, off; on | Reader CPU-s, off; on |
|---|---:|---:|---:|---:|---:|
| A, tar | 792 | 795 | 318 | 2.2; 4.6 | 1.7; 2.5 |
| A, ext4 | 1,280 | 846 | 319 | 2.7; 4.9 | 2.2; 2.9 |
| A, tar.zst | 264 | 265 | 265 | 0.9; 0.8 | 0.6; 1.1 |
| B, tar | 828 | 832 | 279 | 2.0; 4.3 | 2.1; 2.4 |
| B, ext4 | 1,600 | 903 | 282 | 3.0; 5.2 | 2.0; 3.0 |

Zero elision helps the writer and the servers only. Readers already fetched a chunk of zeros once, because all such chunks have one digest.

## Separate machines

64 one-core readers with empty caches, a four-core writer and six two-core data servers. Traffic uses tunnels that cost CPU time, and the machines' speeds differ. One run each.
Commit c84522c also has staging and the new choice of sources, so the table does not isolate compression.

| p99, s | 0.1.0 | c84522c | c84522c, `--settle-duration 1h` |
|---|---:|---:|---:|
| A, tar | 19.7 | 14.4 | 11.0 |
| A, ext4 | 18.9 | 16.8 | 11.7 |
| A, tar.zst | 7.0 | 5.1 | |
| 500 MB of random bytes | 11.3 | 8.6 | |

The readers received 37 to 40% of the nonzero bytes, but the first gain was only 1.1 to 1.4 times. That commit read new files through the kernel's page cache,
and the reading process spent 24% of the core, mostly on fresh pages, against 1% with direct reads. Files above 512 MiB now settle after 30 s, which corresponds to the last column.

In a 4 s profile of one reader in that column, decompression took 6% of the core, and the first touch of huge pages 23%. The core was idle for 33%.
The probable cause of the 23% is the growth of a new mount's memory cache: on one machine, a reader mapped three buffer slabs during the handoff and unmapped none.

## Not done

- The read-ahead window counts plain bytes, so compression leaves fewer bytes in flight. A larger window was not measured.
- The memory cache holds both forms of a chunk, and a relay from the disk cache decodes blocks that only the peer needs.
- Chunks that a writer spilled, and those that a reader assembled from pieces, are in that client's cache without compression.
