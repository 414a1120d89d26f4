# KB48: a refused AIO write deadlocks a revoke

**Found by:** An independent test with recorded histories, run by a model.

**Symptom:** Calls blocked until the lease lapsed, and the mount lost its buffered writes.

**Cause:** The ignored truncation became an empty change that waited at the shard, behind a revoke. That waited for a dirty page, whose write-back the kernel suspends during a truncation.

**Fix:** The kernel's own truncation is [refused at once](kb046-failed-asynchronous-write-truncates.md). A hidden caller's waits for no server while pages may be dirty.

**Cost:** None beyond that.

**Tests:** `refused_aio_write_deadlocks_revoke.py`.
