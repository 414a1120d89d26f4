# KB128: two concurrent `mount` commands started two daemons

**Found by** an independent test of the operator's tools, run by a model.

**Effect.** Both exited with 0. At the `umount`, the second daemon mounted again, and `umount` hung.

**Cause.** The helper tested the daemon's lock, and the daemon took it later with a blocking `flock`.

**Fix.** A second lock serializes the commands of one mount point. The same test had noticed that mount points such as `/mnt/ä` and `/mnt/ö` shared
their lock and cache directory; a name that could be ambiguous now ends in a hash of the path.

**Cost.** Such a mount point gets a new default cache directory, so its cache starts empty once.

**Test.** `concurrent_mounts_remount_after_umount.py` and `similar_mount_points_share_lock.py`.
