# A directory's times never lag

## Problem

A directory that others keep changing gets no `kList`, so that publishers do not revoke each other and wait for no dead worker. 0.1.0 served its
times from the cache for up to a second anyway. Python's importer compares a directory's modification time before it lists again, and missed 28 of 30
new modules.

## Options for the client

| Option | Result |
|---|---|
| Revoke the times at each create | The storm and the stall that withholding `kList` prevents |
| Short leases on the times, which a create waits out | Adds that lease to every create |
| Report the present time while the directory is contended | Never lags and needs no message, but invents changes, and the time steps back when the contention ends |
| A logged GetAttributes for each `stat` | A synced write on every replica |
| An unlogged, linearizable query | Chosen, and the only one built |

The query reuses the path of listings, which confirms the leadership and waits for frozen entries. A caller may not join a running query, which may
have been answered before its call. All callers that arrive during one share the next: 20 concurrent calls cost 2 queries. Once per second the client
takes the logged path, because only that grants `kList` again.

## Path walks

The kernel has one timeout for all attributes (`fuse_permission` and `fuse_update_get_attr` both test `i_time`), so it must be 0. Each path walk then sends
a GETATTR for its permission check, with the same bytes as that of `stat`. With a busy directory near the root, every open of the farm would reach one shard.

| Way to separate the two | Result |
|---|---|
| Invalidate only the times | No notification does that. A `setxattr` by the daemon invalidates the change time alone, and `statx(STATX_MTIME)` ignores that |
| `FUSE_STATX` | Sent only if the caller asks for the birth time |
| `/proc/TID/syscall` | Cannot tell `stat` of a file in the directory from `stat` of the directory |
| `/proc/TID/stack` | Chosen. The frames above an unanswered request cannot change. If the caller of `fuse_do_getattr` is not visibly `fuse_permission`, the daemon asks the shard |

So renamed kernel functions, a missing privilege or a caller that is still running cost time and never a wrong result.

3,000 `stat` calls on a file in a directory in which another mount creates a name every 50 ms. Development cluster on tmpfs, 32 shared cores at a load
average of 15, three alternating runs:

| Version | µs per call | FUSE requests | Messages to the shard |
|---|---|---|---|
| 0.1.0, with old times | 3.7; 3.5; 3.1 | 2 | 0 |
| A query for each GETATTR | 455; 401; 439 | 3,002 | 3,000 |
| With the test of the stack | 151; 135; 139 | 3,002 | 0 or 1 |

One FUSE request per walk is the floor. The stack is read on a pool thread, because that read takes the caller's `exec` lock. Quiet directories, and those
that only this client changes, are as fast as before.
