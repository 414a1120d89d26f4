# KB207: `umount` broke an overlay above the mount, and hung

**Status:** partly fixed. **Found by** an independent test of the mount with real programs, run by a model.

**Effect.** After the unmount of its lower layer, each open in a container failed with `EIO`, and the `umount` helper waited until the container had ended.

**Cause.** overlayfs holds a private copy of the mount, which is in no mount table. The daemon saw no user and refused further opens, but could not exit.

**Fix.** The daemon keeps serving while a visible process has an overlay whose options name a path below the mount point, and through which the lookup of a new name reaches the daemon. The helper
then runs `syncfs` through a temporary bind mount and returns, as in [KB182](kb182-umount-with-bind-mount.md).

**Still open.** The kernel shows only the text of the options. A layer that is named by a relative path, a symbolic link or a bind mount is not recognized. Neither is a data-only layer, in which overlayfs looks up no
new name; accepting it without the lookup would restore the wait for a dead predecessor's overlay. `umount_breaks_overlay_with_data_only_layer.py` is an expected failure.

**Failed attempt.** Without that lookup, the daemon ignored the overlays that its own namespace had at its start. An independent test, run by a model, showed that `umount` then waited for
another namespace's overlay of a dead predecessor, and that a new overlay could get an old one's device number and options.

**Cost.** An overlay of an earlier mount delays the daemon's exit by 1 s.

**Test.** `umount_breaks_running_overlay.py`, `umount_after_restart_with_overlay.py` and `umount_hangs_with_overlay.py`.
