# KB89: `certificate revoke` used an old topology

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** It confirmed a revocation without asking an added data server, and refused to revoke a server that had just been removed.

**Cause:** It used `cluster.toml` after a failed fetch, and otherwise a server's copy of the topology, which lags by up to 250 ms.

**Fix:** It opens an `AdministratorSession`, which reads the topology from the root shard's leader.

**Cost:** None.

**Test:** `revoke_ignores_added_data_server.py`, and `revoke_after_remove_is_refused.py`, which depends on a race.
