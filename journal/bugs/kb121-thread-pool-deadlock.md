# KB121: many appenders deadlock a thread pool

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** More than 256 appenders, or 300 shared logs, hung the mount.

**Cause:** Threads that waited for an inode lock filled the pool from which its holder needed a thread.

**Fix:** Both pools have no limit. The blocked callers and the open files bound them.

**Cost:** Up to a few threads for each blocked caller. At `pids.max`, the deadlock remains possible.

**Tests:** `many_appenders_deadlock.py`, `many_shared_logs_hang_mount.py`.
