# KB3: with the daemon and the watchdog both frozen or killed, old pages stay readable

**Status:** open. **Found by** the project's own tests; see [watchdog.md](watchdog.md#without-any-running-process), which has the experiments.

**Effect.** A mapping and `sendfile` return old bytes after another mount's synced overwrite.

**Cause.** A load from a mapped page runs no kernel code, so only a running process can end it. Closing a fanotify group allows its events: `fanotify_release`
calls `finish_permission_event` with `FAN_ALLOW` for each, and has no option to deny.

**Changes.** Single faults no longer stop both processes through a blocked log (KB77), a task limit (KB78) or the exit of a container's process 1 (KB146).
The OOM killer still can (KB154).

**Left to try.** A permanent mark would block `sendfile` on a frozen mount, at the cost of one event for every read. A mount could also refuse to share its
watchdog's cgroup unless it has `--keep-watchdog-in-cgroup`. Neither was built, and neither helps a mapping while both processes are stopped.

**Test.** `frozen_watchdog_leaves_old_pages.py`, an expected failure.
