# KB154: the OOM killer ends the watchdog right after the daemon

**Status:** open. **Found by** an independent test of the client and its kernel interface, run by a model.

**Effect.** Another process filled the daemon's memory cgroup. About half of 500 mappings outside the cgroup kept old bytes, as in KB3.

**Cause.** The watchdog is the next largest process of that cgroup, and is killed during its invalidation.

**Attempt.** The watchdog should write -1000 to its `oom_score_adj`. That needs `CAP_SYS_RESOURCE`, which the development machine does not grant, so the
change could not be tested and was left out. Moving the watchdog out of its version 1 memory cgroup was not built, because it would escape that limit.

**Test.** `memory_limit_ends_watchdog.py`, an expected failure.

**Under systemd,** the mount helper gives the daemon an `oom_score_adj` of -1000, which the watchdog inherits, and no job shares their cgroups. `check_daemon_priority` in
`tests/kernels/guest/check-package.sh` checks both in a guest. The bug stays open for a daemon that is started in another way.
