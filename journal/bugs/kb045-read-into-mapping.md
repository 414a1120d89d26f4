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

Further options for that remainder:

| Option | Result |
|---|---|
| Detect the pins | Not possible. `/proc/kpagecount` counts mappings, and `cachestat` dirty pages |
| Wait for the running direct reads before each invalidation | Not built. A job that reads in a loop always has one, and the kernel's own invalidations do not wait |
| Mark the file incomplete if a write-back meets a running direct read | Not built. Ordinary write-back does that without any loss, and each write-back would need a scan of `/proc` |
| Keep a reference to each page that is written back, and compare it later | Tried outside the daemon. A pipe that had spliced 1 MiB of the mapping before its removal held the read's bytes afterwards, while the file did not |

The last option needs no guess: pinning makes a page dirty, so its write-back precedes its removal. It was not built into the daemon, because nothing shows when a pin ends. The daemon would hold each written page, in pipes, until the next `fsync`.
