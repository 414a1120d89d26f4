# KB347: a remount waited for caches that no longer existed

**Symptom.** After a daemon's `SIGKILL`, an immediate `capfs dev start` took 10.3 to 10.7 s (3 of 3 runs), "because the previous mount has left the kernel's caches valid".

**Cause.** They were not valid. The dead mount was unmounted while its watchdog still waited at a reader barrier. That ends the connection, and the watchdog took each ended connection for an abort, after which pages do stay.

**Fix.** The watchdog also records the invalidation after a DESTROY request, or if the superblock is gone. The daemon uses the same rule. The restart now takes 0.15 to 0.65 s.
Delaying the unmount in `capfs dev` was not built: `umount` and systemd would still have had the delay.

**Test.** `remount_waits_after_unmount_of_dead_mount.py`. With a single file, it passed without the fix: the watchdog finished before the connection ended.
