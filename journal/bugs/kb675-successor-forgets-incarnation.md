# KB675, KB676, KB710: a restarted daemon forgot which file system it had mounted

**Found by** an independent test, run by a model. A cluster was rebuilt with its `cluster_id`, or its metadata was restored. The old mount was refused, as intended, until its daemon crashed and was replaced.
Its descriptors then overwrote unrelated files that had got the same inode IDs (KB675), or read older bytes (KB676).

**Cause.** Only the daemon's memory had the shards' incarnations, and a shard accepts a client that names none.

**Fix.** The sessions keep them in the `ClientRecords`, which a successor inherits, so it is refused like its predecessor. That needs no disk, and a new mount starts without them.

**Tests.** `restart_after_rebuild_overwrites_other_file.py` and `restart_revives_mount_from_before_restore.py`. Another test found it again, with a sealed mapping (KB710): `restarted_daemon_joins_restored_cluster.py`.
