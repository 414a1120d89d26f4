# KB74: reads passed every gate after a daemon's pause

**Found by** two independent tests, of the kernel interface and of recorded histories, run by models.

**Effect.** After a pause beyond 80% of the lease, `sendfile`, `splice`, AIO and io_uring reported an old end of file, for as long as one earlier
reader still waited at the gate.

**Cause.** The watchdog destroyed its file system mark. A waiting event keeps a destroyed mark in the superblock's list, and the kernel lets every
event pass that meets such a mark.

**Fix.** The mark also ignores `FAN_OPEN_EXEC`, which nobody requests, so it survives the removal of `FAN_ACCESS_PERM`. A daemon without the
privileges for its private symbolic link, which needs `--allow-stale-end-of-file`, still destroys the mark.

**Cost.** None measured.

**Test.** `gate_is_bypassed_after_pause.py` and `read_gate_is_open_after_pause.py`. `WatchdogTest.StoppedDaemonReportsNoOldEndOfFile` looked for a
mark without ignored events, which would now pass for any mask; it looks at the requested events instead.

A second fanotify group for the file system mark was not built: it would lower the limit from 64 mounts to 42.
