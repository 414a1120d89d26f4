# Speed after 0.5.0

Commit e6c7fbd5 was compared with 0.5.0 (996bf52). A small file beside a large transfer is 26% faster, handoffs of 1 to 10 MB at a round trip of 2 ms 8 to 20%, and a mounted image 12% with one reader and 30% with 24. **All five [targets](#targets) are missed.**

**Worse in every run:** a cold read with `dd` by 28%, the handoff beside slow nodes by 5%, the data servers' CPU time for writes by 17 to 33%, and the reader's CPU time for `dd` and `tar -x` by 14 and 12%. Nothing was bisected or profiled.

## Method

The two binaries alternated on an otherwise idle 32-core machine (virtual, AMD EPYC, Linux 6.18), three times each, 0.5.0 first. Both used the scripts of e6c7fbd5, no warm-up run, and a tmpfs for all state. The tools' inputs were created before the first run.

```sh
export TMPDIR=/dev/shm
benchmarks/farm_handoff.py "$capfs"
benchmarks/delayed_handoff.py "$capfs" "$delay_switch" --publications rename --sizes 4000 1000000 10000000 3000000
benchmarks/mounted_image.py "$capfs" "$delay_switch"
benchmarks/mounted_image.py "$capfs" "$delay_switch" --readers 24
benchmarks/real_tools_handoff.py "$capfs" --cases dd tar ext4 erofs --input-directory /dev/shm/input
```

A cell is the median and the range, and lower is better. A change is bold if the median is at least 1% worse. "Every run" adds that each new run was worse than each run of 0.5.0; the other bold rows have overlapping ranges.
All runs finished, with no wrong byte or failed call.

The cores waited for the host for 5, 35 and 18 s in all during the runs of 0.5.0, and for 35, 56 and 4 s during those of e6c7fbd5. A run used about 1,500 CPU-seconds.
The first run of 0.5.0 was the machine's first benchmark, and has its worst figure in most rows.

## Targets

| Case | e6c7fbd5 | Target | What stands in the way |
|---|--:|--:|---|
| 1 MB to one reader at 2 ms, ms | 56 | 24: **missed** | [Round trips](handoff-round-trips.md#what-stands-in-the-way) |
| 10 MB, ms | 93 | 54: **missed** | The same |
| 1 MB to 24 readers beside a transfer, ms | 150 | 70: **missed** | The same |
| Mounted image, one reader, s | 3.68 | 2.6: **missed** | [Image prefetch](image-prefetch.md#what-stands-in-the-way) |
| 24 readers, s | 13.3 | 9: **missed** | The same |

## Handoff to 24 readers

A figure without a unit is the handoff time over size / link rate.

| Figure | 0.5.0 | e6c7fbd5 | Change |
|---|--:|--:|--:|
| 1 MB by rename, ms | 63.9 (54.4-67.3) | 63.5 (60.9-64.1) | -1% |
| The slowest of those, ms | 111 (98-127) | 84 (83-89) | -24% |
| 1 MB beside a transfer of 500 MB, ms | 203 (174-240) | 150 (141-164) | -26% |
| The slowest of those, ms | 257 (230-274) | 186 (156-224) | -28% |
| 50 MB by rename | 2.30 (2.30-2.33) | 2.27 (2.26-2.33) | -1% |
| 500 MB that the writer keeps open | 1.27 (1.26-1.30) | 1.23 (1.22-1.25) | -3% |
| Its readers' CPU-seconds per GB | 7.67 (7.43-9.62) | 6.89 (6.81-7.26) | -10% |
| 500 MB by rename, with `capfs warm --follow` | 1.21 (1.19-1.54) | 1.18 (1.15-1.28) | -2% |
| The same, written at 70% of the link rate | 0.35 (0.31-0.36) | 0.37 (0.32-0.38) | **+6%** |
| 500 MB, open, with rack uplinks of 2 Gbit/s | 1.26 (1.24-1.30) | 1.25 (1.25-1.27) | -1% |
| Copies that enter each rack | 1.03 (1.03-1.03) | 1.03 (1.03-1.04) | 0% |
| 500 MB, open, with slow nodes | 1.31 (1.29-1.33) | 1.37 (1.34-1.44) | **+5%**, every run |
| 500 MB, open, with paused nodes | 1.27 (1.27-1.28) | 1.25 (1.25-1.27) | -2% |

## A round trip of 2 ms

| Figure | 0.5.0 | e6c7fbd5 | Change |
|---|--:|--:|--:|
| 4 KB by rename, ms | 13.8 (13.4-14.2) | 14.3 (13.8-15.2) | **+4%** |
| 1 MB by rename, ms | 61.9 (61.2-65.8) | 55.9 (49.1-59.6) | -10% |
| 10 MB by rename, ms | 100.6 (100.2-100.8) | 93.0 (90.6-95.4) | -8% |
| 3 MB by rename, ms | 61.5 (59.8-63.0) | 49.0 (47.0-51.0) | -20% |
| 6% of the files of a 2 GiB image, one reader, s | 4.18 (4.08-5.18) | 3.68 (3.66-3.82) | -12% |
| The same with 24 readers, s | 18.9 (18.1-19.1) | 13.3 (13.2-14.7) | -30% |

Each handoff figure is the median of 11 rounds. The sizes ran in the table's order on one cluster, so 3 MB, to which nothing was tuned, used connections that had already carried 10 MB.
Single rounds of 1 MB took 44 to 86 ms with 0.5.0, and 38 to 86 with e6c7fbd5. Each reader of the image read 3,781 files, which took 1.14 to 1.39 s from a local image.

## Real tools

| Figure | 0.5.0 | e6c7fbd5 | Change |
|---|--:|--:|--:|
| Write with `dd`, ms | 277 (265-299) | 307 (280-309) | **+11%** |
| `tar -c`, ms | 1,935 (1,924-2,012) | 2,192 (1,766-2,221) | **+13%** |
| `mkfs.ext4 -d`, ms | 8,563 (7,200-8,669) | 8,182 (7,516-8,695) | -4% |
| `mkfs.erofs`, ms | 4,811 (4,439-5,483) | 4,832 (4,650-5,824) | 0% |
| Flush after `dd`, ms | 18 (17-22) | 30 (14-32) | **+67%** |
| Flush after `tar -c`, ms | 14 (10-17) | 12 (12-13) | -14% |
| Flush after `mkfs.ext4`, ms | 6 (6-8) | 5 (5-8) | -17% |
| Flush after `mkfs.erofs`, ms | 281 (14-289) | 296 (97-303) | **+5%** |
| Cold read with `dd`, ms | 118 (113-140) | 151 (150-159) | **+28%**, every run |
| Cold `tar -x`, ms | 630 (625-637) | 636 (584-686) | **+1%** |
| Cold `sha256sum` of the ext4 image, ms | 3,371 (3,093-3,507) | 3,043 (2,968-4,902) | -10% |
| Cold `fsck.erofs --extract`, ms | 229 (211-361) | 255 (241-261) | **+11%** |

| Time over that on a local directory | 0.5.0 | e6c7fbd5 | Change |
|---|--:|--:|--:|
| `tar -c` | 4.87 (4.78-4.98) | 4.60 (4.29-5.26) | -6% |
| `mkfs.ext4 -d` | 6.70 (6.01-6.95) | 6.33 (6.19-7.16) | -6% |
| `mkfs.erofs` | 5.79 (5.62-6.37) | 5.98 (5.56-6.75) | **+3%** |
| Cold read with `dd` | 1.49 (1.46-1.71) | 2.21 (2.14-2.22) | **+49%**, every run |
| Cold `tar -x` | 1.11 (1.07-1.15) | 1.01 (1.01-1.12) | -9% |
| Cold `fsck.erofs --extract` | 1.51 (1.45-2.11) | 1.70 (1.20-1.81) | **+13%** |

| CPU-seconds per GB | 0.5.0 | e6c7fbd5 | Change |
|---|--:|--:|--:|
| Writer, `dd` | 3.85 (3.65-3.93) | 4.10 (3.81-4.31) | **+6%** |
| Writer, `tar -c` | 9.31 (9.21-9.68) | 10.32 (8.68-10.37) | **+11%** |
| Writer, `mkfs.ext4` | 19.4 (16.6-19.6) | 18.5 (17.1-19.7) | -5% |
| Writer, `mkfs.erofs` | 22.4 (20.9-24.3) | 22.4 (21.5-25.1) | 0% |
| Data servers, write with `dd` | 3.97 (3.73-4.00) | 4.94 (4.75-5.17) | **+24%**, every run |
| Data servers, `tar -c` | 3.69 (3.59-3.80) | 4.91 (4.30-4.93) | **+33%**, every run |
| Data servers, `mkfs.ext4` | 2.60 (2.44-2.68) | 3.20 (3.00-3.21) | **+23%**, every run |
| Data servers, `mkfs.erofs` | 5.96 (5.43-6.32) | 7.00 (6.67-7.77) | **+17%**, every run |
| Reader, `dd` | 2.66 (2.58-2.80) | 3.04 (2.83-3.18) | **+14%**, every run |
| Reader, `tar -x` | 2.50 (2.47-2.66) | 2.81 (2.72-2.87) | **+12%**, every run |
| Reader, `sha256sum` | 5.63 (5.63-6.02) | 6.04 (4.92-6.10) | **+7%** |
| Reader, `fsck.erofs` | 2.86 (2.69-2.87) | 2.82 (2.65-2.97) | -1% |
| Data servers, read with `dd` | 0.93 (0.88-1.00) | 0.95 (0.93-1.04) | **+2%** |
| Data servers, `tar -x` | 0.91 (0.87-0.94) | 0.96 (0.93-1.02) | **+5%** |
| Data servers, `sha256sum` | 0.59 (0.56-0.63) | 0.56 (0.55-0.72) | -5% |
| Data servers, `fsck.erofs` | 1.01 (0.99-1.07) | 0.99 (0.93-1.04) | -2% |

The numbers of FUSE requests are the same, within 6% for the readers and 0.01% for the writers.

## The losses

[The comparison of 0639e3b](cost-of-the-lost-data-fixes.md), which precedes the changes for speed, already had these:

| Change against 0.5.0 | 0639e3b | [Its repetition with more runs](cost-of-the-lost-data-fixes.md#a-second-comparison-refuted-the-guesses) | e6c7fbd5 |
|---|--:|--:|--:|
| Cold read with `dd` | +38% | +4% | +28% |
| Its reader's CPU time | +15% | +10% | +14% |
| Data servers' CPU time for the write with `dd` | +22% | +17% | +24% |
| Handoff beside slow nodes | +12% | Overlapping ranges | +5% |

The two CPU times were higher in all three comparisons. The primary's check of each chunk's digest (6226248) is the suspect for the servers', and the reader's has none.
The cold read and the slow nodes were slower in both comparisons of three runs. In the longer one, the ranges of 0.5.0 alone were 104 to 176 ms and 1.26 to 2.67, which include every run here. So the size of those two losses is open.

The commit just before the changes for speed was not run, so this comparison does not show whether they slowed any figure.

## Not measured

30 MB to 10 readers at 1 Gbit/s and 2 ms, which [has become 16% slower](handoff-round-trips.md#the-congestion-window). Also the handoff by size, the other nine tool cases, spooled writes, source trees, cold opens, other systems, and state on a disk.
