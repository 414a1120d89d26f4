# KB207: `umount` broke an overlay above the mount, and hung

**Found by** an independent test of the mount with real programs, run by a model.

**Effect.** After the unmount of its lower layer, each open in a container failed with `EIO`, and the `umount` helper waited until the container had ended.

**Cause.** overlayfs holds a private copy of the mount, which is in no mount table. The daemon saw no user and refused further opens, but could not exit.

**Fix.** The daemon keeps serving while a visible process has an overlay whose options name a path below the mount point, unless that overlay is older than the daemon. The helper
then runs `syncfs` through a temporary bind mount and returns, as in [KB182](kb182-umount-with-bind-mount.md).

**Still open.** The kernel shows only the text of the options. A layer that is named by a relative path, a symbolic link or a bind mount is not recognized.

**Cost.** None.

**Test.** `umount_breaks_running_overlay.py` and `umount_hangs_with_overlay.py`.
