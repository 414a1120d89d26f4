# KB485: the closer competes for the cache directory

The release check found that `capfs-closer` could not lock the cache directory after about 4 of 10 deaths of a daemon, and assumed that other clients then wait for the lease.
An independent test, run by a model, saw no such wait in 41 deaths: the next mount had the lock, and ended the sessions itself.

It found the opposite order instead. With an emptied cache directory, `watchdog.lock` no longer orders the two processes, and the next mount was refused while the closer read `sessions` from a slow disk (3 of 3 rounds).

The fix of [KB556](kb556-full-cache-disk-hides-sessions.md) keeps that record in shared memory, so the closer no longer reads the disk under the lock. `closer_competes_for_cache_directory.py` now passes (10 of 10 rounds).

That was not enough: the script failed once more in CI, at a load average of 117. The closer still takes the lock for a moment, and the killed daemon has it until it has exited. Which of them had it was not recorded.

**Fix.** The mount waits up to 10 s for that lock. Removing the closer's lock was rejected: one that has no record in memory could then end the next daemon's sessions.

**Cost.** A cache directory that a server or a live mount with an emptied directory has locked is refused after 10 s instead of at once.

**Tests.** That script, and `preempted_closer_refuses_next_mount.py`, which delays the closer under the lock. Its 25 rounds took 158 s on a loaded machine.
