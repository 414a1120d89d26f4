# KB135: a refused `mount` made another file system's root immutable

**Found by** an independent test of the operator's tools, run by a model.

**Effect.** After `mount -t capfs` on the mount point of another file system, creates in that file system's root failed with `EPERM`.

**Cause.** The helper ran `chattr +i` before the daemon checked the mount point and the options, and never undid it.

**Fix.** The helper refuses a busy mount point first, and removes the attribute if it has set it and the mount fails.

**Cost.** None.

**Test.** `refused_mount_makes_other_file_system_immutable.py`.
