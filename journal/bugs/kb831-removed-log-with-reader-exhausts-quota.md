# KB831: a removed file with a reader counts without another write

**Found by** an independent test, run by a model. The fix of [KB604](kb604-removed-file-exhausts-quota.md) caused it.

**Symptom.** A job removed its open, unsynced log while another mount had it open, and the log exhausted the quota.

**Cause.** `has_writable_handle` has two meanings. The commit that releases the write bits set it for the open descriptor, and the shard took that for a write after the removal.

**Fix.** A releasing commit never starts the count. A client that has such a write to report releases the bits separately.

**Cost.** One more round trip in the revoke of such a file.

**Test.** `removed_log_with_reader_exhausts_quota.py`.
