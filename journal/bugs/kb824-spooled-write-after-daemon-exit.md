# KB824: a spooled write succeeds after its daemon has exited (open)

**Found by** an independent test, run by a model. After `SIGTERM` or `SIGKILL` of the daemon, `write` to a spooled file still succeeds. Its `close` gives `ENOTCONN` and readers get `EIO`, so nothing confirmed is lost.

**Cause.** A passthrough write sends no request. The fence of a running daemon claims that the file has `security.capability`, and fails its removal.

| Option, none built | Assessment |
|---|---|
| Run that fence before the exit | It needs an answer for each write. The kernel takes a failed GETXATTR for a missing attribute |
| Install a set-user-ID bit, whose removal then fails | A writer with `CAP_FSETID` keeps the bit |
| Make the spool file immutable | Not all file systems check that for an open descriptor, and the watchdog does not have the file |
| Answer a GETATTR with another file type, so that the kernel marks the inode as bad | Left to try, in the shutdown and in the watchdog, which must know the spooled nodes. Each call would then give `EIO` instead of `ENOTCONN` |

**Test.** `spooled_write_succeeds_after_termination.py` and its `CASE=kill`, expected failures.
