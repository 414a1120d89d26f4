# Writing the disk cache

## Problem

On a one-core reader, the disk threads took 13% of the core, and returning the freed pages to the hypervisor 6% more. Fetches waited for the cache's write queue.
On a large machine, the caches left gigabytes of dirty pages, whose write-back later delayed the servers' `fsync`.

## Options

| Option | Result |
|---|---|
| Buffered, with `POSIX_FADV_DONTNEED` beyond 1/16 of the memory (0.1.0) | 0.5 CPU-seconds for 700 MiB, but 1.7 to 2.7 with fresh pages, as below that share ([peer transfer](peer-transfer.md)) |
| `O_DIRECT` always, while fetches wait | 0.18 CPU-seconds, but nine caches on one disk made the handoff take 7.2 to 8.9 s |
| `O_DIRECT` always, and writes are skipped | Not built: a link that is faster than the disk would leave the cache without the old version that a delta needs |
| **`O_DIRECT` for slow streams, buffered for fast ones** | Chosen. A worker's link rarely exceeds its disk's rate. When it does, memory absorbs the burst, and the write-back starts after it |

The rate selects the mode, and not the number of concurrent writes: a one-core reader submits its writes in bursts even when the disk is idle.
A direct write copies the extent into an aligned buffer, because payloads follow a message header.

Spilled chunks are never written directly. A concurrent read can leave a stale page over a direct write. For a clean entry that is a checksum error and a miss,
but a spilled chunk has no other copy.

## Dirty pages

A handoff of 1 GB of random bytes to two readers, with all state on one ext4 disk of a loaded machine. Three alternating runs; `cachestat` on the cache files, 3 s later.

| | Dirty MiB | Total s | CPU-s of all processes |
|---|---|---|---|
| Before | 2,872 in each run | 4.1, 5.0, 4.0 | 16.2, 17.1, 14.4 |
| After | 0 in each run | 3.6, 3.4, 3.0 | 14.3, 13.2, 14.4 |

No cache write was skipped, here or with four readers on tmpfs.

## CPU time

During a handoff of a compressed tar file to 64 one-core readers, two profiles showed the disk threads at 9% and 10% of the core, and the returned pages at 6% and 5%.
In the second, 7 of the 10 points were the first touch of huge pages. These threads now also read and decompress staged chunks, so the gain of direct writes alone was not isolated.

## Sharing the disk with the servers

Ten mounts and all servers on one ext4 disk of an idle machine ran the handoff, the storm and a write with `fsync`, with files of 1 GiB. Each row adds one change.

| | Handoff, s | Storm, s | Write with `fsync`, MB/s |
|---|---|---|---|
| As above | 5.4, 6.3, 4.8 | 27.5, 32.7, 8.3 | 542, 307, 295 |
| A direct write is slow after 5 ms instead of 100 | 5.4, 3.9, 3.7 | 26.9, 15.4, 3.8 | 399, 77, 46 |
| Write-back in steps of 2 MiB, with pauses | 3.4, 3.7, 3.7 | 5.5, 4.2, 3.9 | 76, 64, 60 |
| No buffering near the kernel's dirty threshold; **eight mounts on another, loaded machine** | 3.2, 3.2, 3.1 | 4.9, 6.0, 6.1 | 569, 522, 563 |

Staging waits for the cache's writes, so a shared disk can keep each stream below the rate that selects buffering. Submitting a whole file's write-back at once then put gigabytes
ahead of every sync. With both mended, the caches dirty more than the kernel's background threshold of about 12 GiB, and the kernel fills the queue itself. A budget for each mount cannot prevent that,
so each now reads the machine's count. The last row's disk wrote 1,613 MB/s. It has no control run on its machine.
