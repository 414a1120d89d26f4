# File locks

**Problem.** `flock` and `fcntl` returned `ENOLCK`, so SQLite could not write. The kernel's own lock tables do not help even on one mount,
because a file has one kernel inode per writer.

## Where a waiter waits

| Option | Assessment (none but the last was built) |
|---|---|
| The client polls | A log entry per attempt, and no order among waiters |
| The shard announces each unlock, and waiters try again | Cancelling is trivial, but N waiters cost N² entries |
| **The request waits in the replicated state** | One entry per call, arrival order, and nothing to reclaim after a failover |

The price of the third is the race between a signal and a grant. Answering `EINTR` at once would leave a lock that nobody knows of, and
unlocking afterwards cannot restore the ranges that an `fcntl` grant has replaced. So the cancellation goes through the stream and the
shard decides. A handled signal therefore cannot end the wait while the shard is unreachable.

Locks are a vector per file with a linear search, bounded at 16,384. An interval tree was not worth its code at that bound.

A lock and unlock pair took 2.5, 3.0 and 3.3 ms (three runs of 200; three replicas on tmpfs, 32 cores with a load average of 40).
Caching locks under the exclusive capability would remove both round trips for an uncontended file. It is not built.

## Releasing at close

The kernel releases `fcntl` locks through FLUSH, which read-only descriptors skip. Open plus close of a cached file, in alternating runs
of 1,000 on the same machine:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Without FLUSH | 98 µs | 64 µs | 82 µs |
| With FLUSH | 114 µs | 72 µs | 102 µs |

Nearly no opened file is ever locked, so a read-only descriptor gets FLUSH only if the mount has a lock on the file when it is opened.
RELEASE covers the rest: an owner's locks end when every descriptor through which it locked is closed. "Every" matters, because the
kernel derives the owner from a pointer that it can reuse before the asynchronous RELEASE arrives.

The first version still lost a lock: a late RELEASE could send its unlock behind the same owner's next request, which then returned success.
A review found it, and `LateCloseDoesNotReleaseALockInProgress` reproduces it. Such a request is now repeated.

## Left out

Deadlock detection. FUSE does not distinguish process locks from open file description locks, for which Linux detects no deadlock, so
`EDEADLK` could be wrong.

SQLite in WAL mode was tried with two processes. One of them got `SIGBUS` in three of four runs, on one mount as well as on two; the
database passed its integrity check each time. The likely cause is the growth of the mapped `-shm` file, because a size change through
another descriptor ends a mapping.
