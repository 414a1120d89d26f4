# KB330: a reboot loses the last writes to a loop-mounted image

**Found by:** Reboots of a virtual machine with systemd and Linux 6.18.

**Symptom:** The image's journal was aborted, and a file that a job had written while it stopped was gone.

**Cause:** systemd takes `mount -o loop` for a local mount. The unmount of capfs failed as busy, the daemon got `SIGTERM` and exited, and the image was unmounted 2 s later.

**Fix:** Before it stops accepting writes, the daemon syncs everything above its writable loop devices, and makes their file systems read-only or shuts them down.

| Option | Outcome |
|---|---|
| Document `-o loop,_netdev` | Works, but each job must know it |
| An `ExecStop` that unmounts the images | Not built: it covers only systemd, and one mount namespace |
| Unmount them in the daemon | Not built: a busy image cannot be unmounted, and jobs would then write to the local directory below without an error |
| Let `umount` of capfs end the images | Not built: it fails as busy and loses nothing, and would otherwise end the images of running jobs |
| Remount read-only, or else `FS_IOC_SHUTDOWN` | Chosen. Both act on the superblock, so on all namespaces, and each write either is saved or fails |

A device belongs to the mount if `LOOP_GET_STATUS64` reports the mount's device number. That call asks the backing file's file system, which can be another, stalled mount.
So the path in sysfs selects the candidates first.

The work runs on a thread with its own descriptor table: it sleeps uninterruptibly, and would otherwise keep the connection of a killed daemon open.

**What went wrong:** The first version reopened the image's root through `/proc/self/fd`, which is the table of the main thread. It thus sent the remount and the shutdown to an unrelated
descriptor of the daemon, which refused both. The mount ID and the device number are now checked on the descriptor that gets those calls.

**Cost:** None while the mount runs.

**Tests:** `shutdown_loses_loop_mount_writes.py`, with ext4. Without the fix, all nine images lose their writes. XFS, Btrfs and device-mapper were not run.
