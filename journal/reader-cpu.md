# A reader's CPU time per byte

## Problem

A one-core reader has no idle time during a handoff, so its CPU time per byte sets the swarm's rate. A bare TLS link test moved 83 MB/s each way at 81% of a core, which
bounds a reader at about 80 MB/s. It reached 70, and only 50 in the first seconds. The test network's tunnel, which runs on the same core, took 55% of the samples.

We expected copies or a second hash. There are none to remove: a record is decrypted into the frame, the frame is hashed once, and FUSE replies from it. All of `memmove`
was 2% of the core. But the first touch of memory costs 4 CPU-seconds per GB there, against 0.07 for a copy, and the host takes freed memory back after 2 s.

## Packets

Two sockets on a loopback interface with an MTU of 60,000 and no segmentation offload; one reply of 1 MiB in batches of 256 KiB every 300 ms, as between peers. Means of 12.

| | Data segments | Segments from the receiver |
|---|---:|---:|
| Before | 21 | 19.8 |
| `MSG_MORE` within the frame | 21 | 19.8 |
| `TCP_CORK` within the frame | 18 | 18.1 |
| `TCP_CORK`, and `TCP_QUICKACK` off at the frame's start | 18 | 10.8 |

`MSG_MORE` fails because the next acknowledgment pushes the partial segment. After an idle period Linux acknowledges every segment, and a peer's connection is mostly idle.

## Each change by itself

64 one-core readers, 6 data servers, random bytes, one run per row unless two values are given. Busy time is the median reader's, and includes the benchmark's start.

| 300 MB | p99, s | Busy, s | Choice |
|---|---|---|---|
| Before | 5.16, 5.07 | 3.52, 3.41 | |
| `TCP_CORK`, no extra batch for a frame's last bytes, and an exact `SO_RCVLOWAT` | 4.97 | 3.30 | Kept, without the exact threshold, which saves at most one wake-up |
| The same with delayed acknowledgments | 4.80 | 3.29 | Kept |
| The same with one wake-up and one `send` per frame | 5.10 | 3.34 | No gain |
| `SCHED_BATCH` for all threads, alone | 5.04 | 3.38 | No gain |

We had guessed that 30% fewer packets would save 15%. It was 6%: the tunnel splits them again, and so pays mostly per byte.

| 100 MiB, three rounds on new mounts | p99, s | RSS, MiB |
|---|---|---|
| Before | 2.86, 2.30, 2.30 | 236 |
| `MADV_FREE` instead of `munmap` for slabs; 12 relayed chunks in memory; staged chunks beyond the window released | 2.89, 2.13, 2.07 | 142 |

- Releasing staged chunks should have helped the first round, and did not. It also costs a disk read and a second decompression, so it was dropped.
- Relayed chunks used to stay until the memory cache was full. The limit is 48 and not 12, because a released chunk loses the delta that it could forward.
- The pool keeps 8 unused slabs instead of 2. `MADV_FREE` would keep all of them, but the RSS would then never fall after a peak.

## Together

A mount with peers also touches three read-ahead windows of buffers when it starts. And `generate_random()` no longer makes a system call, through OpenSSL, for each
peer and chunk; that was not timed by itself. Three alternating runs on new mounts, p99 in seconds:

| | Before | After | After, without the initial touch (one run) |
|---|---|---|---|
| 100 MiB, first round | 2.95, 2.86, 2.96 | 2.37, 2.23, 2.26 | 2.65 |
| Second round | 2.41, 2.27, 2.32 | 2.11, 1.93, 2.15 | 2.09 |
| Then 300 MB | 5.57, 5.58, 5.65 | 4.87, 4.94, 5.00 | 4.87 |

With links of 300 Mbit/s the two socket options change nothing for 200 MB: 7.17 and 7.22 s without, 7.18 and 7.04 with. For 1 MB the median was 180 and 184 ms without
and 181 and 192 with, but the p99 359 and 383 against 463 and 457. A delayed acknowledgment after a loss may be the cause; it was not isolated.

What remains, in shares of the busy samples of 8 readers: tunnel 53%, network threads 19% (AES 3.5), event loop 8%, cache writes 8%, compute threads 3%, FUSE 3%.
First touch is 2.8% in all, the aligned copy for a direct write 1.1%, and opening its descriptor 0.7%. The loop's profile is flat, with timers first: each peer request
polled every 50 ms. It now sleeps until it can be hedged, which was not timed.

## One machine

An idle 32-core EPYC without AVX-512, state on tmpfs, `fsbench` with 1 GiB. A handoff to 8 readers took 3.2 s and 55 CPU-seconds:

| CPU-s | |
|---:|---|
| 9.3 | Disk threads, mostly writes to tmpfs |
| 8.8 | `send` and `recv` |
| 8.6 | AES-GCM: version 1.3 of the Intel library uses VAES only with AVX-512 |
| 5.6 | FUSE threads |
| 4.7 | Code without symbols, which is mostly BLAKE3 |
| 3.5, 2.5, 2.4 | `pread`, CRC32C, `memmove` |
| 0.3 | Page faults of the network threads |

No single item stands between this and 39 CPU-seconds. Two network threads with `TCP_CORK` and retained slabs took 3.4 and 3.5 s (55 and 56 CPU-s); two threads with no polling and
8 MiB of read-ahead 3.6 and 3.4 s (54).

**The page cache for new large files** was tried again, because the other systems' warm reads come from it. Two runs each:

| The page cache is filled by | Cold, MB/s | Warm, MB/s | Handoff, s |
|---|---|---|---|
| The first pass | 763, 765 | 4,784, 5,396 | 4.2, 3.9 |
| The first pass, with `read_ahead_kb` 4096 | 833, 872 | 5,646, 5,601 | |
| The second pass | 934, 1,073 | 1,467, 1,535 | 4.1 (fresh host memory), 3.2 |

The first pass would meet the warm target at the cost of the main job. The second pass is slower than direct reads, so the third now fills the cache.
Our first attempt at that changed nothing: an unaligned buffer splits each 1 MiB call into two requests, and 64 of the 16-byte remainders counted as a program that makes small reads.

### Scheduling

During the cold read on the idle machine, the network and disk threads waited in run queues for 44% as long as they ran: the kernel places a woken thread on a busy core.
So we gave the network, disk and compute threads `SCHED_BATCH` and a slice of 6 ms, and the FUSE and loop threads a slice of 0.5 ms. Three alternating runs:

| | Write, MB/s | Cold, MB/s | Warm, MB/s | Handoff, s | Storm, s |
|---|---|---|---|---|---|
| **Chosen: default scheduling** | 1,005, 1,115, 1,017 | 1,153, 1,347, 1,058 | 2,190, 2,393, 1,986 | 2.95, 3.22, 2.97 | 2.87, 2.96, 2.97 |
| Without the socket options, retained slabs and batched random values | 976, 1,040, 1,025 | 1,231, 1,244, 1,278 | 2,071, 2,327, 1,953 | | |
| `SCHED_BATCH` and long slices | 1,165, 1,161, 1,165 | 1,167, 1,421, 1,358 | 2,227, 2,188, 2,358 | | |
| Short slices | 1,124, 1,072, 1,029 | 1,280, 1,319, 1,293 | 2,416, 2,243, 1,863 | | |
| Read-ahead in steps of 8 MiB | 986, 1,005, 1,029 | 1,261, 1,251, 1,202 | 2,227, 2,093, 2,352 | | |
| These three | 1,220, 1,085, 1,187 | 1,456, 1,302, 1,492 | 2,068, 2,360, 2,272 | 2.69, 2.68, 2.74 | 2.67, 2.59, 2.58 |

The handoff took 53 to 54 CPU-seconds either way. The last row gains 10%, but a worker is rarely idle. With the cluster and four busy loops on four cores, a synced write of
30 KB and its read on another mount took 21 and 26 ms with both scheduling changes, against 9.7 and 9.0. They were rejected. Separate threads for bulk transfers could keep both gains, and were not built.

A trace of the cold read shows what is left of it. 19% of the calls could not be answered at once (median 1,058 µs per MiB). The others took 594 µs, of which the reply's copy is 160,
starting the read-ahead about 130, and the second request about 170.
