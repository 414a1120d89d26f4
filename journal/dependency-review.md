# Comparing the code with its dependencies

**Problem.** The simulator and the tests model the disk, RocksDB, OpenSSL and Asio as the code's authors understood them, so they cannot find a
misunderstanding. Commit 5c73b13 was therefore read again, without FUSE, and mainly for what had changed since 8b66a71.

**Method.** The installed versions were RocksDB 7.8.3, OpenSSL 3.0.19, Boost 1.81 and zstd 1.5.4. Rows marked † were compared with a text: a manual page, an installed
header, or RocksDB's source in versions near 7.8. The others were compared with the documented contracts from memory, which is weaker.

## Mismatches that were fixed

1. **A stopped write had no end.** † The store suppresses a compaction's `ENOSPC`, so that RocksDB retries it, and checks `is-write-stopped` before a blocking write.
   But `DBImpl::DelayWrite` goes from the sleep of a delayed write straight into the wait of a stopped one, which only a completed job or a background error ends.
   A busy writer is nearly always in that sleep when the 64th table reaches level 0. With every compaction failing, the first run of the new test hung, and a debugger
   showed the thread in `DelayWrite`. The replica's recovery and the server's shutdown both wait for that thread.

   | Option | Result |
   |---|---|
   | Always set `no_slowdown`, and poll | Not built: each refused attempt is charged to the delayed write rate, so polling starves the write |
   | The same, with no delay before the stop | Not built: a loaded shard would go from full speed to a stop for a whole compaction |
   | Report the `ENOSPC` whenever writes are stopped | Not built: a short wait for a flush would turn one failed compaction into a restart |
   | Report it once one write has waited through 8 retries | Chosen. The test ends with `kNoSpace` in 0.2 s, with retries shortened to 1 ms |

   The first version of that test passed without the fix: its hook also failed the MANIFEST write of a trivial move, which is a fatal error.
2. **`RWF_NOWAIT` may return 0 before the end of a file** † on Linux 5.9 and 5.10, which servers do not refuse. RocksDB takes a short block for corruption.
   Such a read is now repeated as a blocking one. The test uses a real end of file; neither kernel was run.

## No mismatch

| Dependency | Contract | How the code meets it |
|---|---|---|
| `fdatasync` | After an error the pages are clean, and a later call succeeds | A chunk segment is never appended to again, and the Raft log stays failed. Recovery rewrites the uncertain records before it syncs |
| `fdatasync` † | An error that one descriptor has reported is not shown to descriptors opened later | One job at a time writes and syncs a segment. A received snapshot is read back, checked and then synced |
| `rename`, creation, removal † | Durable only after the directory's `fsync` | Checked files, segments and snapshots sync it. Recovery syncs it again for checked files, the log and snapshots |
| `fallocate` | A hole is not ordered with other writes | Tombstones, sync, holes, sync, free slots |
| `O_DIRECT`, `sync_file_range` † | Neither is durable, and direct writes are not coherent with concurrent page reads | Only for the cache, where every read checks a CRC32C. Spilled data is never written directly |
| RocksDB checkpoints † | With the maximum `log_size_for_flush`, nothing is flushed | The store flushes first, and afterwards proves that no later memtable was included. It uses no write-ahead log and no ingestion |
| RocksDB errors † | A listener may clear an error; MANIFEST errors have a reason of their own | Only a compaction's `ENOSPC` is cleared. Automatic recovery is off |
| RocksDB reads | A failed filter read is not reported. An iterator needs its bound, and a snapshot its database | A flag discards any result after a refused read. The status is checked after each move. Snapshots share the database's ownership |
| OpenSSL † | The error queue is per thread. An `SSL` is not thread-safe | The queue is cleared before each step and read on the same thread. One step runs at a time |
| OpenSSL † | Verification is off by default | Both sides verify, against the cluster's authority alone, and check the role. There are no tickets and no resumption |
| TLS 1.3 records | Nonces never repeat; sizes and key use are limited | One counter per key, key updates, bounded records, and unauthenticated plaintext is erased. OpenSSL reads nothing past the handshake |
| Asio † | Descriptors are edge-triggered | Each `async_wait` rearms its descriptor, so partial reads lose no event |
| Asio † | A cancelled handler may run with success. I/O objects are not thread-safe | Handlers check a generation or a flag, and own their object. Other threads only post, or send under the mutex that closing takes |
| zstd † | A context is not thread-safe. Decoding accepts legacy and concatenated frames | Contexts are per thread. The magic number, the frame's size and the output's size are checked |

## Left as it is

- `POSIX_FADV_DONTNEED` skips pages under write-back, so `PageCacheLimiter` drops a file's pages only in a later round, and its last pages not at all. They are clean and reclaimable.
- The parent of a state directory is synced only if the server created that directory. Otherwise its name is durable because ext4 and XFS commit their journal in order.

## Two earlier changes of tests

- **`LateFillTest` probes with `O_DIRECT`.** The flag bypasses only the kernel's cache, and both byte counts are still exact. The test now proves the first point: a second read must count as a cache hit.
  With `keep-late-fill.patch`, both byte counts fail in both tests.
- **The write stall test also blocks `IO_USER`.** † RocksDB gives that priority to flushes, and to compactions, that start during a stall. The hook blocks more than before, and the assertions are the same.
