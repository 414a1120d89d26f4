# KB149: a covered guard mount was taken for a live one

**Found by** an independent test of the client and its kernel interface, run by a model.

**Effect.** After a file system was mounted over a parent of an earlier mount point, the next mount there got no guard. When its daemon ended, jobs
wrote to the local disk.

**Cause.** The mount table was searched by path, and it also lists covered mounts.

**Fix.** A path counts as a mount only if `statx` reports the root of a mount there.

**Cost.** None.

**Test.** `covered_guard_is_not_replaced.py`. Its first version failed with the fix too: its harness had the same mistake, and ended the second daemon
before it had mounted. It now waits for the mount, and still fails on the old code.
