# KB205: `umount` reported a crash at a long mount point

**Found by** an independent test of the mount helper, run by a model.

**Effect.** From 241 characters, `umount` said that the daemon had crashed, although it had saved everything. With a few more, `mount -t capfs` failed.

**Cause.** The helper names its files and units after the path, and the temporary name of the result file exceeded 255 bytes.

**Fix.** A name of more than 227 bytes is shortened and gets a hash of the path.

**Cost.** Such a mount gets a new default cache directory and log.

**Test.** `umount_fails_at_long_mount_point.py`.
