# KB45: `read()` into a shared mapping leaves zeros in a synced file

**Found by:** Two independent tests, run by models.

**Symptom:** `pread`, `msync` and `fsync` succeeded, and pages of the output were zeros on every mount. One process sufficed above the page budget.

**Cause:** A direct read pins its destination, and `invalidate_inode_pages2_range` ignores pins. The kernel also invalidates by itself, so the daemon cannot count the invalidations.

**Fix:** As a design review by a model proposed, the daemon finds the caller's buffer, stores the reply there with `process_vm_writev` until it reads back the same bytes, and only then replies. AIO and io_uring reads into such a mapping are refused.
A lock on `/dev/fuse` tells the machine's other daemons that a mount has such pages. For other sources, the budget now evicts only the old pages of a writable file, and [`fstat` removes none](kb151-fstat-removes-pinned-pages.md).

**Cost:** While any mount of the machine has such pages, each direct read is inspected. One run on a loaded machine measured 119 instead of 23 µs for 4 KiB.

**Tests:** `blocked_read_into_mapping_loses_data.py`, which is deterministic, `read_into_mapping_loses_data.py`, `read_into_large_mapping_loses_bytes.py` and `device_read_into_large_mapping_loses_data.py`.

**Open in 0.4.0:** an `O_DIRECT` source outside capfs, with a revoke, `mmap`, `write` or `syncfs` during the call; `device_read_into_mapping_loses_data.py` shows it. The daemon gets no request for that read, nor for the `mmap`, at which the kernel removes the pages.
`POSIX_FADV_DONTNEED` respects pins, but skips mapped pages, so it cannot replace the invalidation. Hidden callers are not protected either.

Further options for that remainder:

| Option | Result |
|---|---|
| Detect the pins | Not possible. `/proc/kpagecount` counts mappings, and `cachestat` dirty pages |
| Wait for the running direct reads before each invalidation | Not built. A job that reads in a loop always has one, and the kernel's own invalidations do not wait |
| Mark the file incomplete if a write-back meets a running direct read | Not built. Ordinary write-back does that without any loss, and each write-back would need a scan of `/proc` |
| Keep a reference to each page that is written back, and compare it later | Tried outside the daemon. A pipe that had spliced 1 MiB of the mapping before its removal held the read's bytes afterwards, while the file did not |

The last option needs no guess: pinning makes a page dirty, so its write-back precedes its removal. It was not built into the daemon, because nothing shows when a pin ends. The daemon would hold each written page, in pipes, until the next `fsync`.

**Fix in 0.5.0:** [Tracepoints](../tracepoints.md#pinned-pages) show a removed page that is written through its pin. The daemon regains the capability, and marks that MiB and the file's mapped ranges as incomplete, before it answers an `fsync`, `syncfs` or `close`, and otherwise at a poll every 100 ms.
A revoke waits up to 100 ms for the pins, and records the loss before it releases the capability. Copying the removed page's bytes into the file was rejected: they could overwrite a later write.

**Tests:** `device_read_into_mapping_loses_data.py`, `revoke_during_device_transfer_loses_data.py` and `repaired_read_is_reported_as_lost.py`.

**Still open:**

- The transfer's bytes are lost, with `EIO`. `scattered_mapping_exceeds_budget.py` expects them to be saved.
- After a transfer that outlasts a revoke, other mounts read the old bytes until the loss is recorded. The revoke cannot wait for the pin without a limit, because a transfer that is still pinning further pages waits for the revoke. Marking the pages at the timeout would damage the source of an `O_DIRECT` write, whose pins look the same.
- From the code: a read from capfs counts as lost if its pages are removed and its caller is killed before it sends its request.

## The old bytes after a slow transfer

**Narrowed.** The revoke's limit of 0.1 s is needed only by a transfer that is still pinning pages, and that one has a page READ that waits for the revoke. Without such a READ, the revoke now waits up to 10 s
for the pins of its file, and counts as progressing. The limit remains because a pin can be permanent, or its device can depend on the revoke.

**Failed first version.** The revoke waited, and the other mount still read old bytes in 3 of 3 rounds. During the wait, the idle check had released the file's mapped ranges, so the loss marked nothing. It now keeps them.

**Cost.** Another mount's access waits for an `O_DIRECT` transfer to or from the mapping, for up to 10 s instead of 0.1 s.

**Test.** `slow_device_read_leaves_old_bytes.py`, with a transfer of 3 s: old bytes in 3 of 3 rounds with 0.5.0, and `EIO` now.

| Option for the remainder | Result |
|---|---|
| Keep the pinned range pending in the shard, so that reads wait | Not built. It needs a new state in the log, and a permanent pin would block the readers for good |
| Without tracepoints, fail the page reads of files with an `O_RDWR` descriptor | Not built. SQLite's WAL mode and linkers would get `SIGBUS` in each container. The zeros without tracepoints therefore had no new attempt |
