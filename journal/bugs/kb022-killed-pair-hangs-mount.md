# KB22: a mount hangs if both of its processes are killed during an invalidation

**Status:** open; no fix is known. **Found by** the project's history checker; see [history-checker.md](../history-checker.md).

**Cause.** The invalidating thread waits uninterruptibly for the lock of a page whose request nobody answers. Its system call holds a FUSE descriptor, and the kernel aborts the
connection only when the last one is released.

| Option, none of them built | Why it fails |
|---|---|
| Invalidate through a cloned descriptor, in a thread with its own descriptor table | Releasing the other descriptor ends only the requests that were read from it. The page's request may still be queued |
| `FUSE_REQUEST_TIMEOUT` | It also aborts a healthy mount whose call waits for a lock or through an outage |
| A third process | It is killed with the other two |

`umount -f` and the next mount end the hang.

**Test.** `mount_hangs_after_daemon_and_watchdog_die.py`, an expected failure.

`MountLifeCycleTest.JobNeverReachesTheDirectoryBelowTheMount` hung once after it had killed both processes beside a busy job, and 0 times in 46 repetitions. That it met this bug is
inferred, because no stack was saved. It now kills them only while no thread of the daemon waits in the kernel, and a process that does not exit has its stacks printed.
A review by a model called that weaker, because it also avoids any other wait; it suggests an unconditional kill that accepts a hang only with this bug's stack.

`RestartEndsMountWhoseProcessesWereKilledDuringInvalidation` also hung once, between the kill and the start of the next mount, and 0 times in 64 repetitions. The inferred cause is in the test:
a blocked load holds the lock of its address space, which the spawn needs. The next mount is now spawned earlier, and waits for the daemon's death by itself.
