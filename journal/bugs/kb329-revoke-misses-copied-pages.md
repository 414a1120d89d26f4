# KB329: a revoke misses stores to a mapping before Linux 6.16

**Effect.** On Debian 13's kernel 6.12, another mount read zeros or old bytes after a store to a shared mapping, and the store could be lost.

**Cause.** These kernels copy a page for its WRITE and mark it clean at once. An invalidation waits only for dirty pages, and `cachestat` does not count the copy.

**Fix.** After invalidating a writable node, the daemon reads its cached ranges through a `direct_io` descriptor into a null buffer.
`fuse_direct_io` waits for the range's WRITE requests, including unsent ones, and then fails with `EFAULT`. It takes the inode lock only if there is such a request,
so the daemon starts further reads while one is blocked.

That made both scripts pass. The tests of `tests/fuse` then showed two more effects of the same cause on 6.12:

- **A truncation deadlocked**, also without the barrier. The kernel holds WRITE requests back during a truncation; a store waited for one with its page locked; the daemon's invalidation waited for
  that page, and the truncation for the invalidation. A barrier that sleeps now proves that there is a copied page, and the truncation is restarted as on newer kernels.
  The first version set a flag only when the invalidation's own barrier blocked, which this invalidation never reached.
- **A punched hole left a mapping with zeros where the file had a store**, because the zeroing does not wait for the WRITE. Faults in the hole now wait for the call, as they do for a hidden caller.
  Such a fault can fail with `SIGBUS` (KB34), so `PunchedPageTest` still fails on 6.12, now with that signal instead of wrong bytes.

**Rejected without a trial.** An OPEN as the barrier: `fsync` and `close` also hold WRITE requests back, and the daemon cannot see that. The inode lock alone: its holder can be waiting for the revoke.
Refusing holes in mapped files: that would also fail the programs that never touch a hole while they punch it.

**Cost.** None since Linux 6.16. Before, one more OPEN and one read for each cached range in each invalidation of a writable node; not timed, because the guest is emulated.

**Tests.** They can fail only before Linux 6.16, so `scripts/test-kernels.sh` runs them. One run each on 6.12.117:

| Test | Before | After |
|---|---|---|
| `revoke_misses_suspended_write_back.py` | Old bytes at the second store | Passes |
| `revoke_misses_waiting_write_back.py` | 16,384 zeros, and `EIO` from `msync` | Passes |
| `MappedPageTest.RestartedTruncationKeepsAppendThatFollowedIt` | Hangs | Passes |
| `MappedPageTest.TruncationDuringStoresNeverZeroesSplicedPage` | `EIO` after a lapsed lease (with the barrier alone) | Passes |
| `KernelRaceTest.LateZeroingOfHoleNeverLeavesMappingDifferentFromFile/Local` | The mapping differs (with the barrier alone) | Passes |
