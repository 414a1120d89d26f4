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
