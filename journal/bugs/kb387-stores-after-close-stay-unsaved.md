# KB387: stores to a mapping after `close` are unsaved after `syncfs` (open)

**Found by** an independent test of the fix of KB13, run by a model.

**Symptom.** On a mount that needs `--allow-ineffective-syncfs`, a job maps a file, closes it, stores, and calls `munmap` and `syncfs`. After the daemon's death, a reader gets `EIO`.

**Cause.** Only `FLUSH` waits for the commit, and it precedes the stores. The kernel sends no `SYNCFS` to such a mount.

**Option.** A commit at `RELEASE` only narrows the window, because `munmap` does not wait for that request. Not built. The changelog had claimed that only open files stay unsaved, and was corrected.

**Test.** `close_saves_files_without_syncfs.py`, an expected failure. It passes with `VARIANT="close append exit killed mapping"`.

**Second option, from reading the code; not built.** `munmap` writes the dirty pages back, so the daemon could answer a page `WRITE` only after its commit. That is not exact either:

- A page under write-back blocks its invalidation. In an outage, or on full data servers, the commit would hold the pages beyond the lease, and readers would load old bytes.
  So the reply must be sent early in just the cases in which the commit is late.
- Before Linux 6.16 the kernel writes back a copy of the page, and `munmap` does not wait for the reply. Those are most of the kernels without `FUSE_SYNCFS`.
