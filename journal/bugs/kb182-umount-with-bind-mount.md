# KB182: `umount` hung while a bind mount existed

**Found by** an independent test of the mount's fixes, run by a model.

**Effect.** `umount MOUNT_POINT BIND_MOUNT` never reached its second argument. The fix of KB69 had extended this to mounts without `_netdev`.

**Cause.** The helper waited for the daemon's exit, but the daemon still served the bind mount.

**Fix.** If the namespace has another mount of the device, the helper runs `syncfs` on it and returns. A mount in another namespace still keeps
`umount` waiting, now with a message after 10 s. The `umount` of the bind mount itself runs no helper, and does not wait.

**Cost.** None.

**Test.** `umount_hangs_with_bind_mount.py`.
