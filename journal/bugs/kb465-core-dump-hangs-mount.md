# KB465: a daemon that dumps core hangs its mount

**Symptom.** After `SIGABRT` or `SIGSEGV`, the daemon sometimes never exited, and every call on the mount hung. Found by the first test of repeated restarts.

**Cause.** Before a core dump, the kernel waits for all threads, even if the size limit is 0. A helper thread whose request to its own mount has been received
waits for the reply, and no signal ends that. The main thread stops before it releases its robust mutex, so the watchdog saw no death.

**Fix.** The watchdog reads `CoreDumping` in `/proc/PID/status` at each wake-up, and treats it as the death. A signal handler was rejected: it misses a stack overflow, and replaces that of a sanitizer.

**Tests.** `aborted_daemon_hangs_mount.py`, `restart_stops_after_repeated_crashes.py`.
