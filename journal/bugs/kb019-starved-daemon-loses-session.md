# KB19: a daemon without CPU time loses its session

**Status:** partly fixed. **Found by** the project's load tests; see [session-credits.md](../session-credits.md).

**Effect.** A daemon that does not renew for a lease is evicted, and its buffered writes give `EIO`.

**Cause.** The thread that renews the leases had the same CPU weight as each job.

**Change.** That thread and the invalidating threads lower their niceness by 10, and the watchdog has -20. With 700 busy jobs on the daemon's core and a lease of 3 s, a
buffered write was lost in 3 of 4 runs before, and in 0 of 4 after. With 900 jobs it was still lost in 1 of 2. The whole daemon does not get that priority, because its
polling, hashing and serving of peers would then displace the jobs.

**Still open.** A priority needs `CAP_SYS_NICE`, and does not help against a CPU quota, another cgroup's weight or `SCHED_IDLE`. No complete fix is possible: a server cannot tell such a
daemon from a dead one, and must let other clients continue. That also holds for the stores that a stalled daemon loses in [KB20](kb020-stall-loses-all-writes.md).

**Test.** `WatchdogTest.WatchdogAndLeaseRenewalHaveHigherPriorityThanJobs`, and `starved_daemon_loses_session.py`, an expected failure.

**Under systemd,** the mount helper starts the daemon in `capfs.slice`, with `CPUWeight=1000` and `MemoryMin=512M`. On the service itself they would do nothing against jobs outside `system.slice`,
because both compare siblings. The weight is ten times the default, like the niceness above. `check_daemon_priority` in `tests/kernels/guest/check-package.sh` checks the settings; their effect under load was not measured.
