# KB3: with the daemon and the watchdog both frozen or killed, old pages stay readable

**Status:** open, except in [write-once directories](../write-once-directories.md). **Found by** the project's own tests; see [watchdog.md](../watchdog.md#without-any-running-process), which has the experiments.

**Effect.** A mapping and `sendfile` return old bytes after another mount's synced overwrite.

**Cause.** A load from a mapped page runs no kernel code, so only a running process can end it. Closing a fanotify group allows its events: `fanotify_release`
calls `finish_permission_event` with `FAN_ALLOW` for each, and has no option to deny.

**Changes.** Single faults no longer stop both processes through a blocked log (KB77), a task limit (KB78) or the exit of a container's process 1 (KB146).
The OOM killer still can (KB154).

A mount now refuses to share a cgroup that can be frozen with its watchdog, unless it has `--keep-watchdog-in-cgroup`. With `--allow-stale-end-of-file`, which most containers need
anyway, it only warns. `WatchdogCgroupTest.MountWithoutWritableParentCgroupIsRefusedInMountNamespace` shows the refusal.

**Why the rest stays open.** `SIGSTOP`, `SIGKILL` of a container's process 1 (KB146) and a machine's pause (KB4) stop every process that could invalidate. At a resume, no process is certain to
run before a job; the watchdog's niceness of -20 only shortens that race.

**Left to try.** A permanent mark would block `sendfile` on a frozen mount. It was not built: it makes each cached `read` [60 times as slow](../end-of-file.md), and helps neither a mapping nor
a killed mount.

**Test.** `frozen_watchdog_leaves_old_pages.py`, an expected failure.
