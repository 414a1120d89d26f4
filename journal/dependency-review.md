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

# The kernel interface

`src/fuse` was then read for its changes since 5c73b13: pages, the read gate, appends, truncations and tracing. The changes to directory entries and cancellation were not.
Only `fuse_file_mmap` and an older `kernel/ptrace.c` were compared as text. Other suspicions came from memory of the kernel, and were tested on real mounts with Linux 7.3, on a shared 32-core machine.

| Assumption | What the kernel does | Result before the fix | Test |
|---|---|---|---|
| `/proc/*/maps` shows every mapping | Each `read` continues at an address | Silent loss in 5 of 32 files | `LostStoresToMappingsThatMoved…` |
| An invalidation saves dirty pages | After an abort it does nothing | Silent loss after `umount -f` | `ForcedUnmountSaves…` |
| A truncation can be repeated | The restart releases the inode lock | An append between the two executions was lost | `RestartedTruncation…` |
| `/proc/TID/syscall` has 64-bit numbers | It has those of the call's ABI | `RWF_APPEND` overwrote a byte; a false end of file; a wrong position | `CallsOf32BitPrograms…` |
| That call has caused the request | io_uring's task work runs at the end of any call | A linked read passed the gate as a plain `read`: a false end of file. A linked `RWF_APPEND` overwrote a byte | `EveryRead…`, `DeferredAppend…` |
| A caller lives until its event is answered | A fanotify wait is killable | A process with the reused id got `EINTR` from `epoll_pwait` | `ProcessWithTheIdOf…` |
| The gate can always be closed | A mark needs a descriptor and memory | The revoke completed: a false end of file | `SendfileSeesAppendDuringWhich…` |
| The gate is closed when `open` returns | After CREATE, the inode exists only once the caller runs | Not reproduced. A create without a capability now gets one first | None |

The warning "cannot close the read gate ... Stale file handle" was harmless. It needed a lookup count of 0, so the file had been closed and forgotten while the call was queued, and the next
`open` closes the gate before its reply. The same warning with another error is the seventh row.

## A search cannot prove that no mapping exists

The kernel knows the answer in `i_mmap_writable` and FUSE's `write_files`, but we found no call that reports either. The only positive evidence is that the pages are gone.
So each page of a writable node has an intent again, and `maps` of one or two threads only decides whether to invalidate.

| Median µs of a page read beside an `O_RDWR` descriptor; three alternating runs under load | `sendfile` | Private mapping | Shared mapping |
|---|---:|---:|---:|
| 0.2.0 | 75 to 429 | 177 to 609 | 181 to 605 |
| Search of all processes | 45,466 to 77,787 | 64,961 to 85,521 | 832 to 1,084 |
| **No search** | 141 to 292 | 227 to 332 | 341 to 376 |

The cost: an eviction soon after such a read makes a synced file incomplete. `capfs check` counts that as `writable_page_cache`, now for a page read through any of that worker's descriptors.

## Tracing ordinary jobs

`TracedCallerTest` found no lost, repeated or reordered signal, no extra event for the parent, and no hang with `SIGSTOP`, or with `exec` or `exit` in another thread. The trap of `PTRACE_INTERRUPT`
precedes the dequeuing of signals, and `__ptrace_unlink` restores a group stop, also when the tracer dies. A traced append, with its revoke, took 2.1 to 2.7 ms, against 1.7 to 1.8 ms in 0.2.0.

Not run: Yama and seccomp. A daemon that dies or stops while attached was [tested later](refused-calls.md#the-daemon-dies-while-it-is-attached). A refused attachment takes the path for another tracer, except that Yama also refuses `pidfd_getfd`.

## Jobs with another tracer

One job made 200 appends, each after a remote one. Another ran `cp` of a log that grew every 20 ms. In a child PID namespace, both were always right.

| | `strace`, before | After | `gdb`, before | After |
|---|---:|---:|---:|---:|
| Wrong positions | 198 | 0 | 198 | 0 |
| The same, with an inherited descriptor | 198 | 0 or 1 | 198 | 191 to 195 |
| Failed copies | 29 of 61 | 0 of 58 | 5 of 11 | 0 of 12 |

- **Position.** The daemon starts its `lseek` before it answers the WRITE. If the descriptor was not shared, the caller has not taken `f_pos_lock`, so the daemon gets it and the caller's next call waits.
  Otherwise the caller can take the mutex again first. `strace` hides that by stopping at each call.
- **Copies.** Most refusals were needless: a thread that has passed the gate loads at least that size next time. The five that remained now have `ETXTBSY`, which this `cp` absorbs. Other programs may not.

## The remaining limits

A wrong result may stay only if two ways were tried, and a daemon can neither answer correctly nor refuse. [refused-calls.md](refused-calls.md) has since replaced the fourth to sixth rows.

| Limit | Meets that bar | Reason |
|---|---|---|
| Old pages in mappings while both processes are frozen or dead, and after a suspend | Yes | [Two mechanisms failed](watchdog.md#without-any-running-process). A load runs no kernel code |
| `splice` after both were killed | Yes | `fanotify_release` allows every event, and an aborted mount takes no new mark |
| `splice` while both are frozen | **No** | A permanent mark blocks it, at 60 times the cost of a cached read |
| `copy_file_range` of a hidden caller | **No** | All hidden threads have the id 0, so a repetition looks like another stale call. Failing every read until the file is closed would be exact, and would fail each follower of a log |
| The append position | **No** | `FOPEN_NONSEEKABLE` would refuse it, but must be chosen at `open`, and fails each `ftell` of a log. Not built: hold the inode lock while the client has no capability, and poll for a waiting writer |
| Zeros in `splice` after an untraceable truncation | **No** | `EINTR` would refuse it, now without effect. But the daemon sees no pipes: `RestartedTruncation…` has none, and would fail |
| A lagging `getcwd` | Yes | It sends no request. [Unhashing failed to refuse it](moved-directories.md#getcwd), and an unbounded wait of the mover deadlocks |

The other entries are errors (`SIGBUS`, a failed change), an explicit option, or what a local file system does too (overlapping calls, loop mounts).
