# Content-defined pieces for readers

## Problem

The handoff benchmark changed 4% of the chunks in place and reported 4% fetched. A real Debian root file system, rebuilt with 3% new
content, made a reader fetch every nonzero byte of the ext4, tar and squashfs files, because the data had shifted.

Content-defined *chunks* with shared ownership would need reference counts across files and shards, and a lookup by hash would tell a worker
what other subtrees contain. We kept aligned chunks with one owner, and added a list of pieces to each as a hint.

## Where to cut

Bytes that the real index and matcher still lack, in percent of the nonzero bytes, before compression, on corpus A. The rate covers cutting and
XXH3 of the tar file, in CPU time on a loaded machine.

| Minimum size + mean scan, KiB | ext4 | qcow2 | tar | squashfs | GB/s | Index bytes per chunk |
|---|---|---|---|---|---|---|
| 4 + 12, near FastCDC's usual ratio | 10.3 | 10.8 | 10.0 | 6.3 | 1.2 | 972 |
| 8 + 8 | 9.8 | 10.2 | 9.4 | 6.2 | 2.2 | 975 |
| 12 + 4 | 9.5 | 9.7 | 9.4 | 6.4 | 3.2 | 984 |
| 6 + 2 | 7.0 | 7.1 | 6.3 | 5.6 | 3.0 | 1,821 |
| **12 + 4**, with XXH3's run-time dispatch | 9.5 | 9.7 | 9.4 | 6.4 | 4.7 | 984 |
| 14 + 2, the same | 11.8 | 12.1 | 12.9 | 13.3 | 8.5 | 991 |
| 15 + 1, the same | 23.8 | 24.4 | 33.2 | 41.2 | 12.6 | 993 |

We expected a large minimum to lose matches, because the cuts of two versions then need several pieces to coincide again. Up to 12 + 4 it does
not: extension finds those pieces by their position, and the sizes vary less, so a change hits a smaller piece. Only a quarter of the bytes is
scanned. Beyond that the cuts coincide too rarely. Pieces of 8 KiB save 3 more points, but their index would cover half as much of the cache.

## The index

A hash table of all 13 million pieces of 200 GB would take half of the 256 MiB target or more, before any location is stored. Ours has every
fourth piece and leads to a chunk, whose list of 8 bytes per piece locates the rest. An offline model with a complete index gave 9.2% for
qcow2 and 8.9% for tar, so sampling costs about half a point.

A full index loaded in 0.8, 1.0 and 1.1 s from the page cache, with a peak of 231 to 234 MiB. It loads in the background, and only matching
waits for it. It has a log of its own, because reading a list from each cache entry would take a seek per chunk.

## When to request a list

| Rule | Result |
|---|---|
| A budget of requests, which a match refills | Failed in the simulator: a read of 8 chunks at once spent the budget of 4 before the first answer, and fetched 50% |
| A budget of misses, reset at offset 0 of a large file | A relay fetches later chunks first: 12.3% for 12 readers of one test file |
| A budget of misses, reset for each large file version | Chosen. 100 requests for 858 chunks of random data |

Each match first allowed 16 more misses. A `tar.zst` with 3% of similar chunks then cost a reader 20% more CPU time, so it is 4 now.

The two requests form one attempt on one source, so source selection, ranks and hedging are unchanged. Sources are read without counting as a
use. At first they counted, which made a superseded version hot in the cache.

## Gain and cost by itself

The rebuilt tar of 837 MB on one machine with a load of 150 on 32 cores, three alternating runs. The times are noisy.

| | Without lists | Pieces for readers |
|---|---|---|
| Received, MB | 837, 671 (partly compressed), 837 | 35.7, 35.6, 35.7 |
| Reader's CPU, s | 1.5, 3.4, 1.3 | 3.2, 2.2, 2.3 |
| Read time, s | 1.1, 2.6, 1.1 | 2.7, 1.7, 2.1 |

Pieces alone leave 9.5%, and compressing the ranges makes that 4.3%. Over loopback, assembly loses: reading the old version, copying it and
two requests per chunk cost more than receiving the bytes. The profile was flat. Cutting and hashing took 9% of a writer's CPU time for `tar.zst`.

A reader that had only mounted the old ext4 image and read 6% of its files had fetched 255 MB of it. It then received 628 MB, uncompressed, for
the whole new image, against 36 MB for a reader with the whole old one.
