# KB768: `stop()` of a loop deadlocks with work that waits for that loop

**Found by** CI, where `SystemEventLoopTest.StopWaitsForRunningWorkAndDestroysEverythingPending` hung once. Repeated in one process, it hung in its fifth run.

**Cause.** Offloaded work had queued a callback with `run_and_wait()`. `stop()` waits for the running work before it destroys the queued callbacks, and only that destruction ended the wait.

**Fix.** `run_and_wait()` also returns once the loop has run its last callback, which it checks every 100 ms.
Destroying the callbacks earlier would need no check, but could free what running work still uses.

**Test.** `SystemEventLoopTest.StopEndsTheWaitOfWorkForAQueuedCallback` hangs without the fix. With it, both tests passed 200 times.
