# KB69: `umount` returned before the commit

**Found by** an independent test of the operator's tools, run by a model.

**Effect.** After `mount -t capfs` without `_netdev`, `umount` returned 0 while the daemon still held buffered writes. With the helper, it also
returned 0 when the daemon lost them.

**Cause.** Without an entry in `/run/mount/utab`, libmount takes the type from `fstatfs`, and finds no helper for `fuse`. The project's test called
the helper directly. The helper waited only for the daemon's lock.

**Fix.** The mount helper adds the entry with `mount --fake`. The daemon writes its outcome to `--result-file`, and the unmount helper fails with that
text, or if the daemon was killed while it waited.

**Cost.** None.

**Test.** `umount_returns_before_commit.py` and `umount_hides_daemon_failure.py`, both through umount(8).

The kernel's own unmount cannot wait instead: the daemon's detached copy of the mount keeps the superblock alive.

The first version of `umount_hides_daemon_failure.py` timed out in 3 of 14 runs: it stopped the data servers before the file system's first session, which
waits for one of them. It now lists the mount first.
