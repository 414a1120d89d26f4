# KB340: systemd takes the guard for the file system, and automount fails

**Effect.** After `umount`, `systemctl start` succeeded and mounted nothing. `x-systemd.automount` failed with "a file system of type autofs is mounted on it".

**Cause.** A mount unit is active while anything is mounted on its path, including the guard. The helper and the daemon both refused to mount on autofs.

**Fix.**
- Under systemd, the unmount helper also removes the guard, as `systemctl stop` always did. It does so only if the directory is immutable or an autofs mount, so no job can write to it.
- While an automount is pending, autofs blocks every process on the path except those in the automounter's process group. A service has a group of its own, so for an automount
  the daemon runs in a scope, which keeps the helper's group.

**Rejected without a trial.** A drop-in that makes the mount unit require a remounting service: systemd drops the start job of an active unit, so jobs would not wait for that service.
Mounting elsewhere and binding: the daemon and the watchdog use the mount point to unmount and to abort.

**Remains.** After a crash of the daemon, the dead mount keeps the unit active, and calls fail with `ENOTCONN` until `systemctl restart` or `mount`. Removing it would show running jobs an empty directory.

**Tests.** `check_start_after_umount` and `check_automount_after_umount` in `tests/kernels/guest/check-package.sh`, on systemd 252 and 257.
