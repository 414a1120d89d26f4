# KB485: the closer competes for the cache directory (narrowed)

The release check found that `capfs-closer` could not lock the cache directory after about 4 of 10 deaths of a daemon, and assumed that other clients then wait for the lease.
An independent test, run by a model, saw no such wait in 41 deaths: the next mount had the lock, and ended the sessions itself.

It found the opposite order instead. With an emptied cache directory, `watchdog.lock` no longer orders the two processes, and the next mount was refused while the closer read `sessions` from a slow disk (3 of 3 rounds).

The fix of [KB556](kb556-full-cache-disk-hides-sessions.md) keeps that record in shared memory, so the closer no longer reads the disk under the lock. `closer_competes_for_cache_directory.py` now passes (10 of 10 rounds).

The closer still takes the lock for a moment, so one that is preempted there gets the next mount refused: `preempted_closer_refuses_next_mount.py`, an expected failure.
No fix was built. Without the lock, a closer that has no record in memory could end the next daemon's sessions, so the mount should wait for the lock instead.
