# KB76: the watchdog could not close the gate of a detached mount

**Found by** an independent test of the mount's kernel interface, run by a model.

**Effect.** After `umount -l`, the mount of a paused daemon reported an old end of file. A covered or moved mount point had the same effect.

**Cause.** The watchdog reached the file system through the path of the mount point.

**Fix.** It uses the daemon's private symbolic link, as after an abort, and does so while its threads invalidate. That sends no request. The path
remains for a daemon without the privileges for the link.

**Cost.** One scan of the daemon's descriptors for each missed deadline.

**Test.** `paused_detached_mount_reports_old_end.py`.
