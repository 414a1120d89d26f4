# KB256: a killed truncation erased a later synced write

**Found by:** An independent test, run by a model.

**Symptom:** A process was killed during `ftruncate` in a metadata outage. After its exit, another process wrote the file, and its `fsync` succeeded after the outage. The file was empty.

**Cause:** The daemon answered the killed caller at once, although the commit was sent. The answer to a truncation discards every buffered write beyond the new size, which is right only for writes that overlap the call.

**Fix:** Once the caller of an unanswered truncation or hole has stopped waiting, writes, reads, page faults and `stat` of that file wait for the answer. Other mounts already did, because a revoke waits for it.
A killed caller waits 3 s for the answer, as for other changes. For stores to mappings, see [KB262](kb262-failed-truncation-erases-stores.md).

**Cost:** In an outage, those calls block although the lease is still valid, and the killed process exits 3 s later.

**Tests:** `killed_truncation_erases_later_write.py`, `CancelledTruncationTest.Later*`. A truncation that is killed while it waits for a revoke is never sent, and did not show the fault.
