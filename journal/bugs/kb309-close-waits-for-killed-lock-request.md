# KB309: a close in a process without locks waits for the shard

**Found by:** An independent test of the fix for KB300, run by a model.

**Symptom:** A job was killed in a record lock call while its shard was paused. The next job requested no lock, but its `close` of the inherited descriptor waited for the shard. No data was wrong.

**Cause:** The fix for KB300 sent an unlock at each FLUSH of an owner with a cancelled, unanswered request. The kernel had given the killed job's owner ID to the next job.

**Fix:** A cancelled request no longer counts while an unlock of the whole file follows it in the stream. The killed job's own FLUSH sends that unlock. A cancelled unlock never counts.

**Cost:** None.

**Test:** `ClientLockTest.OnlyTheFirstUnlockAfterACancelledRequestWaitsForTheShard`. The finder's script is not in the repository, because it asserts a duration.
