# KB173: a removal that did not happen discarded buffered writes

Found by an independent test of the fixes, run by a model. On full data servers, a rename that failed, or an `rm` that was killed,
left its file incomplete.

**Cause.** The first fix of KB105 discarded the writes while the transaction still waited for its locks.

**Fix.** The client keeps them, and permits the lock instead. They are discarded only once the link count is 0.

**Cost.** None.

**Tests.** `failed_rename_discards_destination_writes.py`, `killed_removal_discards_writes.py`,
`ShardedFullServersTest.FailedRenameKeepsTheWritesOfItsDestination`.
