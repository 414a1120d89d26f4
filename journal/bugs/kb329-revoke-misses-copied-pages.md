# KB329: a revoke misses stores to a mapping before Linux 6.16

**Symptom:** Another mount reads zeros after a store to a shared mapping.

**Cause:** These kernels copy a page for its WRITE and mark it clean at once. An invalidation waits only for dirty pages.

**Candidate fix, not yet run on an affected kernel:** After invalidating a writable node, the daemon reads its cached ranges through a `direct_io` descriptor into a null buffer.
`fuse_direct_io` should wait for the range's WRITE requests, including unsent ones, and then fail with `EFAULT`. It takes the inode lock only if there is such a request,
so the daemon starts further reads while one is blocked.

**Rejected without a trial:** An OPEN as the barrier: `fsync` and `close` also hold WRITE requests back, and the daemon cannot see that. The inode lock alone: its holder can be waiting for the revoke.

**Cost:** Not measured. At least one OPEN for each invalidation of a writable node before Linux 6.16.

**Tests:** `revoke_misses_suspended_write_back.py` and `revoke_misses_waiting_write_back.py`. They can fail only before Linux 6.16.

**Not covered:** `apply_late_zeroing` assumes that `fallocate` sleeps on a page under write-back.
