# Chunk store: segments with a slot table

## Problem

A data server must sync 1 MiB chunks at the disk's rate, sync many 10 to 64 KiB chunks per second,
free space on deletion even when the disk is full, and restart quickly with millions of chunks. Its
index must also be truthful: reconciliation compares inventories, so a listed chunk whose data never
reached the disk would count as a replica.

## Options

1. **One file per chunk**, with a sync of the file and of its directory. Built as the `files` mode of
   `tests/data/benchmark/chunk_store_benchmark.cc`, on 32 threads and without a shared directory sync.
2. **Segments with a separate index** (a file, or RocksDB). Not built. A truthful index needs the data
   synced before the index, so two syncs in sequence per commit. RocksDB would not run in the simulator.
3. **Segments with the index at their start**, one sync for both, and recovery that verifies the records
   above a watermark in the header. Chosen.

Three alternating runs on ext4, on a 32-core virtual machine with a load average of 32 to 44 from
other jobs. `dd conv=fdatasync` before each run gave 1.8, 0.31 and 1.6 GB/s, so only ratios within a
run mean much. Synced chunks per second:

| Size, concurrency | Segments | File per chunk | Ratio |
|---|---|---|---|
| 1 MiB, 32 | 2,474; 1,375; 1,412 | 1,373; 842; 924 | 1.8; 1.6; 1.5 |
| 64 KiB, 64 | 5,827; 9,657; 13,963 | 2,549; 2,288; 3,001 | 2.3; 4.2; 4.7 |
| 10 KiB, 64 | 15,059; 17,069; 34,849 | 2,094; 3,892; 1,423 | 7.2; 4.4; 24 |
| 10 KiB, 1 | 1,558; 1,852; 2,165 | 165; 584; 542 | 9.4; 3.2; 4.0 |

Reads of 1 MiB chunks from the page cache, with checksums, ran at 2.8 to 7.7 GB/s. A restart with
2,000,000 chunks took 0.69 s (one run, warm page cache). Cold reads and cold restarts were not
measured, and the four parallel streams and the 8 MiB batch were not tuned.

Deletion punches holes, so nothing is ever compacted or moved. The slot table is written in full when a
segment is created, because a tombstone in a sparse table would need a free block.

## What went wrong

**Skipping an unreadable segment.** The first version logged a segment that failed to load and ignored
it until the next restart, on the assumption that the other replicas would cover it. Seeds 640 and 1388
of the random fault test, at that commit, combined a transient I/O error at start-up with the loss of
the only other copy of a degraded write: the chunk stayed lost although it was intact on disk. Such a
segment is now retried. When it loads, the server changes its boot ID, so its peers list it again.

**Trusting a second sync.** Recovery read the records after the last known sync, and synced them. But when a
write-back fails, Linux marks the pages clean and keeps them readable, so a server that died at that moment counted
a chunk that was only in its page cache. The simulated disk already behaved in this way; no test had combined a
failed sync with a crash. Recovery now writes those records and their slots again, as the Raft log does with its last record.
That is at most about 24 MiB for each open segment. Dropping the pages and reading the device was rejected, because
`POSIX_FADV_DONTNEED` is advice and reports nothing. Without the rewrite, 31 of the 200 seeds of
`ChunkThatIsRecoveredAfterAFailedSyncSurvivesPowerLoss` fail. A review of the other stores found the same fault for a name:
the topology file was used although its rename might not be durable. `recover_checked_file()` syncs the directory.

**A crash test that could not see an ordering bug.** Removing the sync between the tombstones and the
hole punching failed no test. The test deleted only from open segments, whose records recovery verifies
anyway. Sealing the segment in half of its cases did not expose the bug either. A separate test now
makes the sealed header durable and cuts the power at each step of one deletion.
