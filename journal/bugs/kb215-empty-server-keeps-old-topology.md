# KB215: an empty metadata server kept the topology from before a restore

**Found by** an independent test of the servers, run by a model.

**Symptom.** All metadata servers restarted, one with its disk from before a restore and one empty. The empty one never started the shards that had been added since, and they had no leader.

**Cause.** Without a root leader, an empty server takes any server's topology. It stored the old one, and refused the real one for ever.

**Fix.** If a root leader confirms another incarnation, and no local replica can belong to any other, the server stops its replicas and adopts that topology.

**Rejected.** Ignoring a minority's topology: a server with an outdated `cluster.toml` would then form a second file system (KB64).

**Cost.** None.

**Test.** `empty_metadata_server_adopts_old_topology.py`.
