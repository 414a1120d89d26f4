# KB301: a lock call succeeds after its mount was evicted

**Found by:** An audit of the lock path for KB252 and KB253, run by a model. Their descriptions are lost, so this may be one of them.

**Symptom:** A waiter's mount was paused, was granted the lock and was evicted. When it continued, `flock` returned 0 while another process held the lock.

**Cause:** The client required a lease before it sent the request, but not when it reported the grant, which had waited in its socket.

**Fix:** A grant is reported only under a lease. If its session has ended by then, the call and the descriptor fail with `EIO`, as after any lost lock.

**Cost:** A grant that arrives while the lease has lapsed waits for the next renewal.

**Tests:** `evicted_waiter_gets_lock.py`, `ClientLockTest.GrantIsReportedOnlyUnderALease`.
