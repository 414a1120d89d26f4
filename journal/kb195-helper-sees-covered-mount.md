# KB195: the mount helper takes a covered mount for a live one

**Status:** open; no fix was attempted. **Found by** an independent test of the fix of KB149, run by a model. Release 0.3.0 has it too.

**Effect.** After a file system is mounted over a parent of a dead capfs mount, `mount -t capfs` refuses the free directory as mounted or busy.

**Cause.** `findmnt` lists covered mounts, as in KB149. The helper should also check that the path is the root of a mount.

**Test.** `covered_dead_mount_blocks_mount_helper.py`, an expected failure.
