# KB632: a restart during an outage blocks the whole mount

**Found by** an independent test, run by a model. A daemon with a writable descriptor crashed while a shard had no leader. Each call waited for that shard, and killed jobs could not exit.

**Cause.** Each request waited for the whole restoration, which included the shard of each writable handle, lock and image. It was registered for interruptions only afterwards.

**Fix.** A request is registered first, and waits only for the kernel's state and for the handles of its own file. `copy_file_range`, `syncfs` and control commands can use other files, and still wait for all.

A killed job can now close a file whose lock is not inherited yet, and that lock would never end. So `RELEASE`, for which no caller waits, is executed after the inheritance, and so is an interrupted `FLUSH`.

**Test.** `restart_during_outage_blocks_killed_jobs.py`. No test covers a healthy shard beside an unreachable one.
