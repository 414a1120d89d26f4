# KB75: `copy_file_range` reported an old end of file while the daemon ended

**Found by** two independent tests, of the kernel interface and of recorded histories, run by models.

**Effect.** A copy that waited at the read gate returned 0 after `SIGKILL` or `SIGTERM` of the daemon, although another client's append had returned.

**Cause.** The call loads the size before it reaches the gate. Closing a fanotify group allows its waiting events, and raising the size came too late
for them.

**Fix.** Whichever process ends last raises the sizes, waits for the threads that may have loaded an old one, and denies all received and queued
events. It reads the queued ones with a descriptor limit of 0, so the kernel denies each without a request.

**Cost.** After the daemon's death, the watchdog tries every possible descriptor number, up to 2^20, which delays the next mount by a fraction of a
second.

**Test.** `copy_at_gate_returns_zero_when_daemon_ends.py` and `copy_succeeds_short_when_daemon_ends.py`.
