# KB45: `read()` into a shared mapping leaves zeros in a synced file

**Found by:** Two independent tests, run by models.

**Symptom:** `pread`, `msync` and `fsync` succeeded, and pages of the output were zeros on every mount. One process sufficed above the page budget.

**Cause:** A direct read pins its destination, and `invalidate_inode_pages2_range` ignores pins. The kernel also invalidates by itself, so the daemon cannot count the invalidations.

**Fix:** As a design review by a model proposed, the daemon finds the caller's buffer, stores the reply there with `process_vm_writev` until it reads back the same bytes, and only then replies. AIO and io_uring reads into such a mapping are refused.
A lock on `/dev/fuse` tells the machine's other daemons that a mount has such pages. For other sources, the budget now evicts only the old pages of a writable file, and [`fstat` removes none](kb151-fstat-removes-pinned-pages.md).

**Cost:** While any mount of the machine has such pages, each direct read is inspected. One run on a loaded machine measured 119 instead of 23 µs for 4 KiB.

**Tests:** `blocked_read_into_mapping_loses_data.py`, which is deterministic, `read_into_mapping_loses_data.py`, `read_into_large_mapping_loses_bytes.py` and `device_read_into_large_mapping_loses_data.py`.

**Still open:** an `O_DIRECT` source outside capfs, with a revoke, `mmap`, `write` or `syncfs` during the call; `device_read_into_mapping_loses_data.py` shows it. The daemon gets no request for that read, nor for the `mmap`, at which the kernel removes the pages.
`POSIX_FADV_DONTNEED` respects pins, but skips mapped pages, so it cannot replace the invalidation. Hidden callers are not protected either.
