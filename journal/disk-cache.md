# The disk cache is a log of segments with fixed-size index slots

## Problem

A worker has 200 GB of cache that must be usable seconds after a power loss, is never synced, and
must never return a wrong byte. Entries range from 1 KiB chunks and records, which are very common,
to 1 MiB chunks that arrive at 1-2 GB/s, sometimes in parts. Dirty chunks spill to the same disk and
must not be evicted. The target for 1,000,000 entries was a mount within 2 s and 256 MiB.

## Options

Only the last was built; the others were rejected on paper.

| Layout | Objection |
|---|---|
| A file per chunk | An inode and a 4 KiB block per small chunk; the mount lists 1,000,000 names; a sparse file does not say which blocks are valid |
| Fixed slots in size classes | A class keeps its space when the workload changes; partial chunks reserve whole slots |
| One sparse file, holes punched at eviction | No copying, but 4 KiB granularity, one inode lock for all writes, and an index that needs its own compaction |
| Index in RocksDB | The client layer does not link it, and it cannot run on the simulated disk |
| Append-only segments, each with an index file | Hot entries must be copied. In return, eviction is two `unlink` calls and the index needs no compaction |

Details that follow from "never synced":

- **No header file.** The cluster ID and format version are hashed into each file name and into each
  record key. A header could be reordered with the files that it guards, and one flipped bit in it
  would cost the whole cache.
- **Fixed-size slots.** Variable-size slots would save 60 of 112 bytes for a small entry, but after a
  torn one the rest of the file could not be parsed. A test flips every byte of a small cache in turn,
  and each flip costs exactly one entry.
- **Block CRCs in the slot**, and so in memory at 4 bytes per block. Between the blocks they would
  force a copy of every read of several blocks; in front of the extent, a second read. The block
  hashes are in front of the extent, because they are needed only at the first use.
- **A spill always writes a new copy.** Pinning a cached copy would save the write, but that copy may
  be damaged already, and dirty data cannot be fetched again.

## Measurements

`cache_benchmark`, on a 32-core AMD EPYC virtual machine with ext4 that was also compiling (load
average 7-21), so the figures are noisy. `dd` with 1 MiB requests on the same disk: direct write 1.7 GB/s,
direct read 2.5 GB/s, buffered write 1.0 GB/s.

Mount of 1,000,000 entries in 800 segments: 0.61, 0.62, 0.56 and 0.49 s with the guest's page cache dropped,
0.24-0.34 s with it warm, and 119 MiB of heap. The index files are real and the data files sparse. The
host may have cached the virtual disk.

ext4 serializes buffered writes to one file, so large extents go round-robin to four segments.
Inserting 4 GiB, three alternating runs, GB/s:

| Open segments | Into an empty 200 GiB cache | Into a 1 GiB cache, evicting |
|---|---|---|
| 1 | 2.58, 1.13, 2.51 | 4.34, 4.58, 4.25 |
| 4 | 1.32, 9.76, 2.95 | 9.02, 8.95, 5.31 |

The first column shows nothing: it varies sevenfold, and one earlier run with four gave 0.85. It needs
4 GiB of new page cache, where the second reuses its pages, so the likely cause is the first touch of
guest memory; that was not confirmed. The second column gains 1.2 to 2.1 times, so four stayed. Both measure
the page cache. A longer transfer falls to the device's rate.

Sequential reads from the device ran at 1.7-3.2 GB/s with SHA-256 and 2.2-3.5 GB/s with CRC32C alone.
Random 64 KiB blocks ran at 4,500-7,500 per second at the first use and 16,000-26,000 later. The
first use also reads the block hashes, which is a second request to the device.

4 KiB chunks ran at 24,000-35,000 operations per second, whether they were inserted, read from the
device or read from the page cache, and at 10,000-22,000 under `perf` with a load average of 29. About half
of its samples were in the kernel's thread wake-ups and context switches. Batching small writes would remove most of those, and was not built: the
farm's 60,000 opens per second are 20 per worker.

## Eviction

With plain CLOCK, a sequential read would be hot: read-ahead inserts each chunk and the application
reads it right afterwards. So a hit counts only when time has passed or the log has advanced since
the last one. Without that filter, the test of a hot set under a scan of four times the capacity fails.

Copying every hot entry has no bound on the wait of a writer: a cache that is all hot would be copied
up to three times before a byte is free. So a segment that is more than half hot moves to the back of
the queue without I/O, and every copy frees at least as much as it writes.

## Wrong guesses

- The first draft unlinked a victim's entries before it removed the files. On a disk that has become
  read-only, every failed write would then have emptied more of a cache that was still readable.
- The first draft sealed a segment after a failed write. On a broken disk each write would then have
  left a segment object, about a kilobyte, up to the limit of 2,000,000 entries.
- The first version copied every buffer below 1 MiB, because a slice did not reveal how much storage
  it kept alive. `Buffer::get_storage_size()` replaced that: only a slice that wastes over 1/8 is copied.

## Verification

5,000 seeds of concurrent reads, insertions and spills passed under power loss, kills, bit flips, I/O
errors, a full disk and a stalled disk. Each safeguard was then removed in turn:

| Removed | Result |
|---|---|
| CRC32C check | the bit flip test and the random test fail |
| SHA-256 check | both tests with recomputed CRCs and the every-byte test fail |
| Pins; waiting for a victim's writes | the test program crashes |
| Keeping hot entries; the hit filter | the scan test fails |

## Later changes

Blocks are now hashed with BLAKE3, and large extents go to the least busy of eight segments; see [data-pipeline.md](data-pipeline.md). The mount of 1,000,000 entries then
took 0.66 s from the device and 0.40 s from the page cache, with 119 MiB of heap, at a load average of 85.
