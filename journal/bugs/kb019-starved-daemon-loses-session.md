# KB19: a daemon without CPU time loses its session

**Status:** partly fixed. **Found by** the project's load tests; see [session-credits.md](../session-credits.md).

**Effect.** A daemon that does not renew for a lease is evicted, and its buffered writes give `EIO`.

**Cause.** The thread that renews the leases had the same CPU weight as each job.

**Change.** That thread and the invalidating threads lower their niceness by 10, and the watchdog has -20. With 700 busy jobs on the daemon's core and a lease of 3 s, a
buffered write was lost in 3 of 4 runs before, and in 0 of 4 after. With 900 jobs it was still lost in 1 of 2. The whole daemon does not get that priority, because its
polling, hashing and serving of peers would then displace the jobs.

**Second change.** A niceness does not help against a CPU quota, another cgroup's weight or `SCHED_IDLE`. A real-time policy does. One thread of the watchdog has it, and gives it to all threads of the daemon
from half a lease before a deadline until the renewal or the end of the lease. A stopped or frozen daemon gains nothing, and loses its writes as before.
Under `SCHED_IDLE` beside 16 busy jobs, and under a quota of 1 ms per second, the write was lost in 2 of 2 runs each before, and saved in all after.
The cost is that a starved daemon exceeds its quota briefly, and that a daemon displaces jobs for up to 0.7 leases at the start of an outage.

**Rejected: keeping an expired session until another one waits for its files.** The shard would then accept the flush of a client that was paused past its lease, which the promises forbid.
The client could report its run queue delay to tell the two cases apart, but a daemon without CPU time is paused in every sense that the promise has.

**Still open** where the policy is not permitted: without `CAP_SYS_NICE`, or in a cgroup with `cpu.rt_runtime_us` of 0, the default for a new one on kernels with `CONFIG_RT_GROUP_SCHED`.
No process of the mount can run then, and a server cannot tell such a daemon from a dead one. That also holds for the stores that a stalled daemon loses in [KB20](kb020-stall-loses-all-writes.md).

**Tests.** `WatchdogTest.WatchdogAndLeaseRenewalHaveHigherPriorityThanJobs`, and `starved_daemon_loses_session.py`, also with `CASE=quota`. `unprivileged_starved_daemon_loses_session.py` is an expected failure.

**Under systemd,** the mount helper starts the daemon in `capfs.slice`, with `CPUWeight=1000` and `MemoryMin=512M`. On the service itself they would do nothing against jobs outside `system.slice`,
because both compare siblings. The weight is ten times the default, like the niceness above. `check_daemon_priority` in `tests/kernels/guest/check-package.sh` checks the settings; their effect under load was not measured.
