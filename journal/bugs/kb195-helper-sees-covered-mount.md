# KB195: the mount helper took a covered mount for a live one

**Found by** an independent test of the fix of KB149, run by a model. Release 0.3.0 has it too.

**Effect.** After a file system was mounted over a parent of a dead capfs mount, `mount -t capfs` refused the free directory as mounted or busy.

**Cause.** `findmnt` lists covered mounts, as in KB149.

**Fix.** The helper takes the entry that has the path's device. Without one, a path on its parent's device is free. It has no cost.

**Test.** `covered_dead_mount_blocks_mount_helper.py`.
