# The history checker for real mounts

`capfs check` was written from the requirements and the documents alone, without reading the client, the servers or the simulator's checker.
It has to order operations on 20 machines whose wall clocks are stepped and whose power fails, and check millions of them.

## Real-time order

| Option | Assessment |
|---|---|
| Wall clocks with an error bound | Unsound when clocks are stepped |
| Monotonic clocks, mapped to one another by periodic pings | No message per operation, but it needs a drift bound, and a worker's unsent records die with it |
| Local logs with vector clocks | A write must be synced to the local log before it starts, and only messages create order |
| **One recorder that stamps each invocation and completion** | Chosen. Sound without any assumption, and the invocation is safe before the call starts |

Only the last was built. It costs two round trips per operation and widens each interval by about one. A write that missed its reader by less than
that is not detected. Three workers on tmpfs recorded 42,000 operations per second, and four capfs mounts 13,000. The requirement is 560.

## Checking

A general linearizability search is exponential in the number of unreported operations, and capfs promises no atomicity of a write. Writes have
unique content, so each byte is a register that one pass can check. The pass keeps an interval map of the possible values.

- The pass checks a read at its *start*, since the result is known offline, and looks up the changes that started during it only on a mismatch.
  Checking at the completion would have to keep every overwritten value for as long as the slowest read, which is a whole pause.
- Zeros, the end of file and absent names are not unique values. The size is a second register with one bit per byte, so the same code checks
  content, sizes and names.
- A file is identified by `statx` with `AT_STATX_DONT_SYNC`. An `fstat` after each open would refresh the very caches under test.
  A recovery goes through `/proc/self/fd`: the name may already refer to another file.
- An unreported truncation would explain zeros for the rest of the run. Replacing the files often would bound that without an assumption, but a
  paused client's stale cache would then refer to files that nobody changes. So such a change is assumed to settle within 30 s.
- A `stat` rules out no value, because it may report a size that is still buffered and is lost later.

## The first workload hardly lost a write

With only busy names, another worker revoked each buffered write within milliseconds. One thread now spreads its writes over eight times more
names and keeps its descriptors, and a worker reads an incomplete file twelve more times before it may recover it. Four mounts, a 3 s lease:

| Workload | Client kills and pauses | Reads with `EIO` | Recoveries | Reads of a recovered older version | Violations |
|---|---|---|---|---|---|
| Busy names only, 40 s | 6 | 7 | 2 | 0 | 0 |
| With cold names, 50 s | 9 | 161 | 14 | 255 | 1 |

The first run passed and proved little. That is why the report shows coverage.

## Faults that it found

| Finding | History |
|---|---|
| `synced_file_incomplete` | Create, write, `fsync`, keep the descriptor open. The client is killed 0.4 s later. Every read of the file gave `EIO` until a recovery |
| `short_file` | A client is killed with a buffered append. On a new descriptor, `read` gave `EIO`, but `sendfile` reported the end of the file at the committed size |
| `synced_data_lost` | A client is paused past its lease during a `rename`. The rename succeeded, and replaced a good file with one whose writes were lost |
| `old_bytes` | A store to a mapping, then the daemon is stopped for 2.5 s of a 3 s lease. The writer's `close` failed, but a later read returned the bytes from before the store |

The first is a limit of the kernel: in each such history the writer had also read the file through the page cache of its writable descriptor, after which a
store would send no request. The checker now counts exactly that case as `writable_page_cache`. The second was fixed by reporting one more byte, and the third by
refusing to rename an incomplete file.

The checker had one false alarm. A create that is in flight during a kill leaves an incomplete file whose inode no record ties to the create, so the
extra byte had no explanation. A file without a known creation now includes the unresolved creates of its name.

## Cost

Histories of 20 workers on tmpfs, verified on one core of a busy machine:

| Operations | File | Time | Peak memory |
|---|---|---|---|
| 147,008 | 2.4 MB | 0.40 s | 65 MB |
| 547,749 | 9.1 MB | 1.44 s | 153 MB |

A history from four capfs mounts under faults took 4.7 MB for 291,567 operations.

## Runs on separate machines

A five-minute pilot on 8472874 reported only the two cases that the checker had not yet been taught: the extra byte of an incomplete file, and the
writable page cache. The next run, on 88f36aa with one shard, had 19 minutes of faults and no violation in 1,525,059 checked operations; we stopped it before its
final reads, to test the sharded code. The completed runs are in `docs/consistency.md`.

The separate machines found no violation that local runs and the simulator had not found first. The pilot's logs did show that `statfs` failed with `EIO`
before the cluster had formed, instead of waiting.

## Directory moves and link counts

`rename` does not say which directory it moved, so a register for each name could only track presence. Then two concurrent moves that both
succeed, leaving the directory in two parents, look valid. Instead a fixed set of directories carries its identity in its name, and each is one
register whose value is its parent. `ENOENT` is the observation "not this parent". That also finds a directory that is in none.

A link count is compared with two bounds: the names that the file had for the whole call, and those that it may have had at any moment of it.
Both come from sorted lists of interval ends, so a `stat` costs two binary searches for each.

## Large files

The workload's files had at most 5 MiB, and no two words were equal. So it could not reach pieces, recipes or written zeros, and no flush had many waiting readers.

| Option for repeated content | Verdict |
|---|---|
| A separate program that compares whole files | Not built. It would need its own rules for lost writes, truncation and overlap |
| A header in each block, and a shared body | Not built. A partial read of a body names no write |
| The shift is the write's ID | Chosen. A word holds its position in a shared sequence; position minus offset is the ID. The verifier is unchanged |

The recorder selects a writer every 2 s and passes its announcement to the readers. Readers that opened the name continuously would prevent any buffering.

Two planted faults, on 7 mounts of one machine for 35 s:

| Fault | Result |
|---|---|
| 8 bytes of an assembled chunk become zeros after its verification | 118 `zeros` |
| `read-under-stage` | Not found: the staging `open()` still waits, and no other thread read the file |
| The same, with a second thread that reads during that `open()` | Not found: the flushes were short, and only 6 were staged |
| The same, with the data servers stopped for about 85% of the time | 2 `zeros`, in 49 staged flushes |

So a run needs slow links to test staging.

A local run with writers killed during the flush then had three calls that never returned, although its verdict was `pass`. Only the list of stalls showed them.
The killed daemon was in `fsnotify_destroy_group` for the read gate's enabling group, which waits for every unanswered event of the other group. The watchdog
kept that one open until the daemon had exited. Under load this took 1 of 14 kills. The watchdog now shares both groups, and 44 of 44 daemons exited.

## 54 mounts

The earlier runs had 12 workers and no images: 1,666,356 checked operations on 9a7d5b6 and 234,594 on 91e62ed, without a violation. A run of 450 s on b0dfe99
had four in 612,173. Three local runs of 170 s with 12 mounts, kills and pauses had none. The causes below come from the history and the logs; only the first is reproduced.

| Finding | Cause | Fix |
|---|---|---|
| `old_bytes` | A write waited for its capability from 120.6 s. Its daemon was paused at 130, the watchdog failed the request at 136.8, and the session ended at 139. The daemon continued at 144, and its handler did too. The bytes appeared at 176, over a write that had returned at 163.7 | The watchdog shares the highest number of a resent request, and changes compare theirs after each wait. The test showed the same fault for truncation and `fallocate`. [All other changes](cancelled-changes.md) followed |
| `short_file` | An incomplete file reports one failing byte after the saved ones. The kernel answers a `sendfile` that starts after that byte by itself | Not built: keep the read gate closed. Its events have no offset, so every `sendfile` of the file would fail |
| `synced_file_incomplete` | The creator kept its synced descriptor, and mapped the file through a read-only one. Both share one page cache | [Search for writable mappings](mapped-pages.md) |
| Reads of 156 to 182 s | Unknown. All five were `sendfile` or `mmap` of one image that had several writers, and they ended within 0.5 s of each other | [Found later](mapped-pages.md#transfers-that-took-minutes) |

## Narrower exceptions

| Exception | It excused | Now |
|---|---|---|
| `size_after_lost_write` | Any size from before a lost write, although `tar` would then copy a short file without an error | Only a size with the failing extra byte |
| `writable_page_cache` | Any page read since the first writable descriptor was opened | Not a read that an `fsync` followed, unless the worker has mapped the file |

The second permits only `EIO`, never wrong bytes. It is still wider than the kernel requires. It ignores the removal of idle pages, whose interval the history
does not show, and it accepts a read-only mapping, whose pages the daemon keeps by choice. A stall of 0.5 s counts as a fault, because the checker does not know the lease.

## 64 mounts

The run on 33ee3d4 in `docs/consistency.md` passed with these exceptions, which it used 1,305 times and twice. The verdict did not show these results:

| Finding | Evidence |
|---|---|
| Two of four mounts hung when daemon, watchdog and jobs were killed together | After 241 s, a `fuse-invalidate` thread still waited for a page lock in `fuse_reverse_inval_inode`. That wait is not killable, and the thread keeps `/dev/fuse` open, so the kernel never aborts the request that holds the lock. We had assumed that the death of both processes always aborts the connection |
| Five reads of one contended file took 73 to 87 s | The file never stopped for more than 11 s, but it stopped for over 4 s ten times. The longest read returned writes from different times in its successive megabytes, so it probably queued for each. Not reproduced |
| No partition cut an image's flush | No partitioned worker had announced an image in the 3 s before. Kills and pauses follow the announcement, but partitions followed a schedule |

The next mount now aborts such a connection, if the cache directory stays locked for a lease and the recorded daemon is a zombie. Until then, calls still hang.
A paused data server did not reproduce the hang, because an invalidation skips the reads that the daemon knows. The test stops the daemon at random times until a thread is inside one.
