# KB96: `fsck` used an old shard count

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** Started a second before the metadata servers, it reported dangling entries for every directory on an added shard.

**Cause:** It fetched the topology once, ignored the failure, and kept the count of `cluster.toml`.

**Fix:** It opens an `AdministratorSession`, which waits for the root shard's leader, and fails if the shard count has changed by the end of the
check.

**Cost:** None.

**Test:** `fsck_reports_false_faults_on_added_shards.py`.
