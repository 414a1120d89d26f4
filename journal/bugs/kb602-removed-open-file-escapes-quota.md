# KB602: under a retention, an unlinked open file has no quota

**Found by** an independent test, run by a model.

**Symptom.** A temporary file took 64 MiB in a quota of 4 MiB, and the usage stayed 0.

**Cause.** The commit tested `link_count() == 0`, which includes the links in the trash.

**Fix.** It tests `is_unreachable()`. A file in the trash is not deleted at its last close, so the shard now clears `is_written_after_removal` when a session gives up both `kWrite` and `kOpenWriter`; see [KB830](kb830-removed-log-of-two-mounts-keeps-counting.md). That covers a dead client too. A client releases `kOpenWriter` of such a file at the close, and waits for its own releases before it refuses an operation.

**Cost.** The shard reads the inode when a session stops being its writer. An operation at the limit can wait 1 s for a release.

**Left.** The file is in the trash after its close, where it counts nothing. So a job that writes many temporary files under a retention can still store more than its quota, as with `rm`.

**Test.** `removed_open_file_escapes_quota.py`, `QuotaTest.TemporaryFileCountsUntilItsCloseOrTheEndOfItsSession`.
