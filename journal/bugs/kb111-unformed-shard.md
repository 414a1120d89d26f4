# KB111: a shard that had not formed stopped backups, evictions and repairs

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `set-shards` during one metadata server's outage, `backup create`, `client evict` and `fsck` failed, and a restarted data server stayed `recovering`.

**Cause.** Each asked every shard of the topology, also the new one, which waits for all its servers.

**Fix.** A backup and `fsck` cover the shards on which inodes may be placed, and check afterwards that their count has not risen. The client list and the data
servers skip a shard whose group has not been chosen. A data server does not use the placement count, because its copy of that may lag behind the shard's first use.

**Cost.** None. `certificate revoke` still waits for such a shard.

**Test.** `unformed_shard_blocks_backup_and_eviction.py`.
