# KB78: the daemon and the watchdog aborted at a task limit

**Found by** an independent test of the mount's kernel interface, run by a model.

**Effect.** A job exhausted `pids.max`. Both processes ended with `std::system_error`, and a mapping kept its old bytes.

**Cause.** Threads started on demand, and no caller handled a failure. The servers had the same fault in their pools, network threads, host lookups
and leadership transfer.

**Fix.** The watchdog starts its threads before the mount serves. Each pool of a daemon gets one thread at the start. A job whose thread cannot start
stays queued, and one thread of the process repeats the start. A connection uses an existing network thread, a host lookup fails as unavailable, and a
new event loop waits.

**Cost.** About 25 more idle threads for a mount. At the limit, a daemon is slow, and calls that need two threads of one pool wait until the limit
allows them. If that costs the lease, the watchdog invalidates.

**Test.** `task_limit_leaves_old_pages.py` and `ThreadPoolTest.*`.

The prototype only kept the job queued. That left a pool without any thread to throw, and never ran a job behind a blocked one after the limit had
ended.
