# Small reads are limited by thread wake-ups

Rates are those of `fsbench` on an idle 32-core virtual machine, with state on tmpfs. Traces and profiles are from a loaded one.

## Roofline

A FUSE round trip takes about 15 µs in the daemon, and a median of 50 µs from the reply until the woken caller's next request. Of the request thread's time under four warm callers,
63% was `writev`, and 38% the wake-up within it.

| Open, read and close | Round trips | Floor for one caller |
|---|---|---:|
| Warm, `direct_io` | OPEN, READ | 130 µs |
| Warm, page cache | OPEN | 65 µs |
| Cold, with a grant | LOOKUP, GETATTR, OPEN, READ, and a median of 300 µs more in READ for the chunk | 560 µs |

Three in ten opens of the cold pass are first opens. That gives 210 to 260 µs per open, or 31,000 to 38,000 per second on 8 mounts if metadata were free. The goal of 34,000 is therefore at the floor.

## What each change gained

One run each, all with the [tree prefetch](tree-prefetch.md). The first row ran first, on memory that the host had not yet provided, which slows the cold pass.

| Opens per second | 8 mounts: cold | Warm | 4 threads: cold | Warm | CPU time of the request and reply threads per warm open of 4 threads, µs |
|---|---:|---:|---:|---:|---:|
| Neither | 9,507 | 53,383 | 4,907 | 18,362 | 54 |
| Page cache from a small file's third open | 14,683 | 66,651 | 5,802 | 33,732 | 29 |
| Polling reply threads for concurrent callers | 13,058 | 56,396 | 6,590 | 26,440 | 121 |
| Both | 13,959 | 65,515 | 6,530 | 44,993 | 67 |

- **Page cache.** Not from the first open: the first page READ of a node waits for another thread to open its eviction descriptor, and each node with pages slows a revoke.
- **Reply threads** trade CPU time for a third more warm opens. More *request* threads had [gained nothing](fuse-round-trips.md#threads); the thread that holds the event loop still sent the others' replies.
  A reply is handed over only if a thread has polled within 50 µs, so a saturated machine sends it directly.
- **The fetch starts at the lookup** while opens follow lookups, and so overlaps two round trips. It was not timed by itself.
- **The descriptor table** is sized before the first thread starts, because each later doubling waits for an RCU grace period. It was not timed by itself.

## When to cache a file's name

The daemon's walk raced with the caller's GETATTR: there were 0.48 own LOOKUPs per open, and `grep -r` sent 11,207 GETATTRs for 6,000 files. One run each, on a loaded machine:

| The walk starts | Cold opens, 2 mounts | Warm | Cold `find -size`, ms | Second `git status`, ms |
|---|---:|---:|---:|---:|
| At the lookup | 3,489 | 17,511 | 1,124 | 75 |
| At the second lookup, or when the mount is idle | 4,059 | 12,528 | 310 | 369 |
| **After the GETATTR; during a scan as in the second row** | 4,133 | 23,461 | | |

The guess that waiting always helps was wrong. A second lookup needs two walks, and a busy mount is never idle.

## Result

Three alternating runs:

| | 0.1.0 | Now | Ratio of medians | Goal |
|---|---|---|---:|---:|
| 8 mounts, cold | 4,288; 6,647; 5,979 | 9,801; 15,739; 14,839 | 2.5 | 34,000 |
| 8 mounts, warm | 51,937; 51,188; 52,493 | 51,351; 70,653; 73,688 | 1.4 | 63,000 |
| 4 threads, cold | 5,101; 5,101; 4,824 | 5,784; 6,591; 9,183 | 1.3 | 18,000 |
| 4 threads, warm | 21,452; 14,567; 15,894 | 46,315; 47,734; 58,306 | 3.0 | 28,000 |

Both cold goals are missed. With 4 threads the event loop is saturated, at about 130 µs per open. Its profile is flat: apart from wake-ups, no function had 3%.

A second `find -size` within the lease is still slower than in 0.1.0: 329 against 17 ms for 6,000 files. The walk invalidates each file's attributes once.

## Tried and not kept

| Experiment | Result |
|---|---|
| Huge pages for the heap (`thp:always`); `--poll-duration 1ms` | No gain above the noise of a loaded machine, in one run each |
| A `SCHED_IDLE` thread that keeps the caller's core from halting | 4 KiB direct reads: 111 to 127 MB/s against 83 to 116. The interrupt between cores remains |
| That thread also writes the reply, so the caller wakes without an interrupt | **234 to 295 MB/s**, or 14 to 17 µs per round trip, with the caller pinned to that core; 122 to 134 otherwise |

The last is the largest gain that remains. It would have to follow the caller between cores, and needs a supervisor, because a preempted idle thread holds a reply for an unbounded time.
Its priority also counts only within one cgroup, which was not tested.
