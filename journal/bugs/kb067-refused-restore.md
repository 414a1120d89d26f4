# KB67: A refused restore destroyed a used cluster

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `backup restore` on a cluster whose directories were all on other shards than shard 0 exited with 1, but had overwritten the root
directory and left shard 0 restoring for good.

**Cause:** The command took shard 0's acceptance as proof of an unused cluster. That shard tested only its inode counter, which an entry for another
shard's inode does not raise.

**Fix:** The command first asks every shard with `is_dry_run`. The leader also refuses if its name counter is not 0; the state machine's own test is
unchanged, so old logs replay as before. A restore that fails later has only filled empty shards, and is repeated, or the servers are emptied again.

**Cost:** One more request to each shard.

**Test:** `refused_restore_destroys_used_cluster.py`, and `BackupTest.RefusedRestoreChangesNoShard`.
