# Filling the page cache from several threads

## Problem

fsbench's warm read was 0.31 of MooseFS's, its cold read missed 1,700 MB/s, and 0.5.0 was slower than ca5b182 for [several large transfers](speed-of-0.5.0.md).
The guess was that an unknown program's first large file goes through the page cache. That is one of three causes:

| Cause, from profiles on a loaded machine | Affects | Change |
|---|---|---|
| The kernel allocates and zeroes each page of its read-ahead in the reading thread: 55% of that thread's samples, mostly the host's faults | An unknown program's first file | The prefetch. On one core, an unknown program reads directly |
| The tracepoint made three helper calls for each page of a direct read: 14% of the caller's samples, about 50 µs per MiB | `dd`, and fsbench after its handoff, which are known bulk readers | A first pass with one call per page ends for anonymous memory. Not timed by itself |
| 16 threads invalidated a closed file, and spun on the lock of its page index | Whatever follows the removal of a cached file, such as fsbench's synced write | Two threads |

The slower `dd` writer did not recur (see the results), so it has no explanation.

| Threads that invalidate 1 GiB, load average above 100 | 16 | 4 | **2** | 1 |
|---|---|---|---|---|
| Time, ms | 363, 367, 364 | 342, 314, 311 | 356, 363, 355 | 387, 464, 452 |
| CPU time, ms | 3,050, 4,450, 5,260 | 870, 1,090, 1,170 | 650, 680, 660 | 380, 450, 440 |

## Roofline

A direct read is serial: pinning, two wake-ups and a copy by one thread allow about 3 GB/s. A read of cached pages is one copy, at 4.5 to 6 GB/s. So only the page cache can meet the warm target.
Its first pass reaches that rate only if other threads allocate and fill the pages. A test program with its own `readahead()` threads, 512 MiB, in MB/s:

| Threads | `O_DIRECT` | 0 | 3 | 6 |
|---|---|---|---|---|
| Cold | 1,155, 2,878, 852 | 984, 2,327, 869 | 3,305, 4,799, 1,124 | 4,087, 1,888, 1,757 |
| From the disk cache | 1,576, 2,952, 845 | 1,090, 1,949, 1,458 | 5,083, 2,875, 1,805 | 4,288, 1,967, 2,630 |

## Design

- The daemon calls `readahead()` on its own mount, so each page comes from an ordinary READ, with its capability, checksum and invalidation. `FUSE_NOTIFY_STORE` was not built: it raises the size, and bypasses the ordering of READs.
- A call can add pages of zeros after a truncation, like any read-ahead. So its descriptor counts as a reader, and the reader barrier waits for the running calls. No test forces that interleaving.
- The first version deferred the application's RELEASE until the prefetch had ended. That would have kept its locks after `close`. Now the late READs fail.
- Cached pages send no request, so one page in 8 MiB is left out to show the reader's position.
- A reader that reaches a running call splits its READs: 33 MiB took a median of 42 requests, but once in 150 runs 524. Files below 64 MiB are therefore excluded.
- Concurrent calls reorder their READs. The client's planner now prefers the longest matching stream, so an early READ cannot close the window.

## Results

An otherwise idle machine with 32 cores and Linux 6.18, on tmpfs, in three alternating rounds. The host delayed the first round heavily, and the machine became faster throughout, so differences below 20% mean nothing.
The last column is the same binary without the prefetch. The middle one still prefetched for staged opens.

| | ca5b182 | Prefetch | Without |
|---|---|---|---|
| Cold read, MB/s | 636, 861, 901 | 1,728, 2,090, 2,296 | 628, 774, 874 |
| Warm read, MB/s | 1,281, 1,413, 1,579 | 4,607, 4,953, 4,695 | 1,181, 1,305, 1,922 |
| Synced write, MB/s | 361, 815, 866 | 564, 841, 881 | 555, 711, 1,001 |
| Handoff, s | 6.68, 4.03, 3.47 | 7.04, 4.15, 3.34 | 5.57, 4.60, 2.84 |
| Handoff, CPU-s | 113, 62, 61 | 122, 77, 69 | 76, 72, 57 |
| `dd` writer, ms | 417, 374, 304 | 416, 316, 308 | 399, 334, 250 |
| `dd` reader, ms | 274, 282, 235 | 197, 141, 127 | 222, 217, 194 |
| Its daemon, CPU-s/GB | 3.0, 3.1, 2.7 | 3.7, 3.2, 2.9 | 2.4, 2.5, 2.0 |
| qcow2 reader, ms | 373, 324, 279 | 355, 329, 271 | 358, 355, 247 |

The cold target is met. The warm read is 0.89 of MooseFS's figure from another machine; what remains is the kernel's copy and the benchmark's check, without a request.
The prefetch costs the daemon 0.7 to 1.3 CPU-s/GB, and gave the handoff nothing. So staged opens now get none, which was not measured again.

A descriptor of `mount` or `losetup` keeps the default read-ahead. With 2 MiB, 483 readers of 6% of an image fetched 12.5% of it, against 7.8% at ca5b182.
That alone was not enough, so these programs also count as bulk readers. One of 6 readers of a 1 GB image fetched these MB, without its image prefetch: 103 before, 100, 74 and 88 with the default read-ahead,
63, 52 and 55 with direct reads, and 43 at ca5b182. The rest is not explained.

## Targets that stay missed

**The handoff and the synced write.** Workers that a request wakes can preempt its reply. Three remedies gained no more than the drift between the runs, and were not adopted:

| Each with the wake-ups deferred until after the reply | Synced write, MB/s | Handoff, s | `tar -c`, ms |
|---|---|---|---|
| Reference, which ran directly before | 555, 711, 1,001 | 5.57, 4.60, 2.84 | 2,874, 2,704, 1,851 |
| With direct reads for bulk readers | 604, 784, 1,089 | 5.72, 3.80, 2.85 | 2,898, 2,292, 2,159 |
| A request thread with niceness -10 that polls without yielding | 577, 921, 1,114 | 4.93, 3.45, 2.93 | 2,604, 2,097, 1,930 |
| `SCHED_BATCH` for the compute and disk threads | 732, 928, 987 | 4.81, 3.44, 3.15 | 2,739, 2,118, 2,008 |

The deferral alone may give the synced write 9%, and deserves a longer series. The handoff is bound by the cores: network threads take 19 CPU-s and the cache's tmpfs writes and reads 15, for 7 readers.

**CPU time for a tar file.** LZ4 is 41% of the writer and 22% of the reader. In the servers, writing to tmpfs is 26%, sockets 17%, AES 11%, CRC32C 4%, and switching threads at least 7%; no other item reaches 4%.
The first four alone are about 2.4 CPU-s/GB, the whole target. Nothing was changed, and the prefetch moves the reader away from its target.

**Small writes.** The request thread already polls, and its handler is 8% of its samples. The rest is polling, and waking the caller. µs per `write` of 4 KiB, at a load average near 20:

| Default | Without polling | A spinning idle thread on the caller's core | A request thread with `SCHED_IDLE` | Both pinned to one core |
|---|---|---|---|---|
| 88, 49, 41, 32, 31 | 73, 83, 85 | 41, 32, 35, 32, 29 | 52, 34, 33, 36, 32 | 26, 19, 21, 20, 19 |

The target of 3.5 times the local duration allows `tar` 34 µs per call, `mkfs.ext4` 23 and `mkfs.erofs` 18. Only a shared core comes near the last two, and the daemon would have to change the caller's affinity.
Polling and empty reads are about half of the request thread's samples. On a saturated machine it was slower than sleeping: 34 to 41 µs against 23 to 40. FUSE over io_uring is disabled on the test machine (`enable_uring=N`), and was not tried.

The code of the attempts that were not kept is commit 29d51c2.
