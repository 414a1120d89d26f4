# KB591: one locked page keeps a file's other pages valid

**Found by** an independent test, run by a model.

**Symptom.** A `SCHED_IDLE` job read a mapping with `MADV_RANDOM` on a busy core. Another mount's write returned after 18 s, when the shard had evicted the healthy reader.
A second process then loaded the old byte for over 20 s more.

**Cause.** A synchronous page read keeps its page locked until its caller runs again. The kernel invalidates a range in ascending order and sleeps at that page, so each later page stayed mapped,
for the daemon and for the watchdog. The revoke did not count as progressing. Sixteen such files would also have held all of the daemon's invalidation slots, and 24 all of the watchdog's threads.

**Fix.**

- A running daemon reports a revoke as progressing while its page invalidation waits and none of its own unanswered requests can be the cause. The writer waits, and nobody is evicted.
  An invalidation returns its slot after 200 ms, and after 1 s the page limit evicts other files instead.
- When a lease does end, the watchdog's `InvalidationSplitter` notices a call whose thread has used no CPU time for 20 ms. Other threads go on with the queued files, and repeat the range in steps:
  2 MiB or more at first, then single pages in the step that sleeps. Only the locked pages remain. The invalidation before a restart or takeover uses it too.

| Option | Outcome |
|---|---|
| Halve a sleeping range until a page remains | Not built: each halving leaves a thread asleep and takes one check, up to 51 times for a range without an end. The steps need 3 threads in a file of 128 MiB |
| Find the page with `cachestat` | Not built: the watchdog has no descriptor, and must not allocate |
| Skip locked pages, as `POSIX_FADV_DONTNEED` does | It also skips mapped pages |
| Split in the daemon too | Not built: the locked page has old bytes, so the revoke must wait for it anyway. The watchdog covers each end of a lease |
| Raise the priority of the lock's holder | Not built: the daemon cannot name every holder, and should not change a job's scheduling |

**Cost.** Ten more idle threads in each watchdog. A writer of that file waits until the job gets a core, without a limit; before, it waited for two leases.

**What remains** (from the code; not reproduced). After the end of a lease, the locked page itself has old bytes. When the job runs again, a fault can map it in the moment before the sleeping call gets its lock.
No call removes a locked page. While no thread can be started, the 8 reserved ones cover about three locked pages.

**Tests.** `starved_reader_keeps_old_pages.py`, also with `CASE=pause` and `CASE=crash`, `InvalidationSplitterTest` and `PageCacheTest.LockedPage…`. With 0.5.0, each case loaded the old byte.
