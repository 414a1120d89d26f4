# KB116: with root squash, one slow metadata read ends the session

**Found by:** An independent test of access control, run by a model.

**Symptom:** A table read that took 1 s cost a squashed mount all its buffered writes on that shard.

**Cause:** The leader read the inode to authorize a commit with a mode. After 500 ms it logged `kOverloaded` as the refusal, and a refused commit ends its session.

**Fix:** The state machine makes that check; see [KB56](kb056-sticky-directory-race.md). The authorization of a commit, a batched create or an unlock now reads no record.

**Cost:** None.

**Tests:** `root_squash_loses_writes_on_slow_disk.py`.
