# KB331: the watchdog waited in memory reclaim

**Symptom.** A job filled a version 1 memory cgroup with dirty pages of a loop device on the mount. The daemon and the watchdog shared that cgroup, and mappings served old bytes after the eviction.

**Cause.** Each allocation in such a cgroup waits in `folio_wait_writeback`, for a write-back that needs the daemon. The watchdog's main thread had that stack, so it answered no request and its invalidation stayed blocked.
Its allocations were page faults, heap growth, opening `/proc/vmstat`, socket buffers, the page spool, and the mark of the read gate.

## Options

| Option | Result |
|---|---|
| `PR_SET_IO_FLUSHER` | Needs `CAP_SYS_RESOURCE`, which the test machine lacks. Not built |
| Move the watchdog to a sibling memory cgroup | Fails in a container and under a limit of the parent, and evades a limit that the operator has set. Not built |
| `mlockall(MCL_CURRENT \| MCL_FUTURE)` alone | Covers no kernel allocation, and populates 8 MiB for each thread. Not built |
| A standby thread that only invalidates | One unanswered page read blocks it. Not built |
| **No allocation in the main thread and the invalidation threads** | Chosen |

`JobThread` replaces the pool's queue, which used the heap. The socket, the spool, the gate and the log each have a thread that may block. The main thread waits for one for a twentieth of the lease, and then fails the request.

## Result

`watchdog_blocks_in_memory_reclaim.py`: without the fix, two of three files kept their pages for 30 s, and killing the daemon did not end the deadlock. With it, none does.
The script's first version hung by itself: `subprocess` closes inherited descriptors, and their FLUSH waits for the stopped daemon.

## Cost

| Resident memory of one watchdog | Before | After |
|---|---|---|
| Private and shared with the daemon | 4.5 MiB | 22 MiB |
| Program and libraries, shared by all mounts | 5.6 MiB | 52 MiB, locked |

## What remains

While allocations block, dirty pages do not reach the spool and give `EIO`, and the read gate stays open, so `sendfile` and `splice` can report an old end of file. After the daemon's death or an abort, the watchdog allocates again.
