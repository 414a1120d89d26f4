# Direct I/O in the data servers

## Problem

On the test machines, a buffered write to fresh pages costs 4.0 to 5.4 CPU-seconds per GB, because the hypervisor takes free memory back. A direct write costs 0.06 to 0.2.
A data server with two cores saturated at 105 MB/s.

## Measurements

| | Buffered | Direct |
|---|---|---|
| Six servers of 2 cores and [twenty writers](transfer-windows.md): wait for the flush of 350 MB, s (one run) | 13.2 | 9.5 |
| The same servers, one writer: wait of 64 readers for the flush of 100 MB, ms | 419, 513 | 402 to 630 (six runs) |
| One machine with 32 cores and one disk: handoff, s | 3.4, 3.7, 3.7 | 3.9, 5.2, 5.2 |
| Its CPU-seconds | 59, 60, 59 | 51, 53, 52 |
| Storm on that machine, s | 5.5, 4.2, 3.9 | 7.7, 10.7, 24.3 |
| Write with `fsync` afterwards, MB/s | 76, 64, 60 | 97, 126, 343 |

Direct I/O wins where the CPU is the limit, and loses where the disk is, because the first readers then wait for it. So servers with up to four cores use it. Only 2 and 32
cores were measured. Two guesses were wrong: direct I/O does not shorten a lone writer's flush, and the slow `fsync` came from [the clients' caches](cache-writes.md).

## Reads

A memory cache of fresh chunks was not built. It pays the same first touch while it fills, and it would hide damage on the disk. A direct read takes under 0.1 CPU-seconds per GB.
Instead, a chunk enters the page cache once it has been read eight times, so popular data does not depend on the disk's rate. That number was not tuned.

The sync after each batch is unchanged. A failed direct write is repeated as a buffered one. A record is padded to its 4 KiB boundary, which the format already reserved.

## Write with `fsync` on tmpfs

This stayed below the target of 1,150 MB/s. The `fsync` takes 0.04 s of a 1 GiB file's 1.0 to 1.5 s, and no thread of the writer is saturated: the time is in the serial
`write()` calls and their wake-ups. Piece lists are the largest user of the compute threads (0.23 s). `SCHED_BATCH` for the compute and disk threads, so that they do
not preempt the FUSE thread, gave 962, 515, 1,019, 978, 1,128 and 1,039 MB/s against 839, 813, 860, 992, 978 and 970 in alternating runs. It was not adopted, because the gain is
within the noise and the Raft log shares those threads. With 96 upload slots, nothing changed beyond the noise either.
