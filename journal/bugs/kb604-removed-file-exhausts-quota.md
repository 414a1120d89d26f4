# KB604: a removed, unsynced file exhausts the quota

**Found by** an independent test, run by a model.

**Symptom.** A job wrote, closed and removed a file. For 2 s, each create in the empty directory gave `EDQUOT`.

**Cause.** The write-back committed bytes from before the removal. The shard took them for later writes, and counted the file until the client released its pin.

**Fix.** The client knows the order. It sets `has_writable_handle` in a commit only after a write to a file that it knows as unreachable, and while that is open. The count also ends at the close; see [KB602](kb602-removed-open-file-escapes-quota.md).

Comparing the write's time with that of the removal was rejected, because they come from two clocks.

**Cost.** That field of `CommitOperation` has a second meaning.

**Test.** `removed_file_exhausts_quota.py`, `QuotaTest.WritesBeforeTheRemovalNeverCount`.
