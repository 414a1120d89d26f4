# KB185: after a restart, `status` forgot the lost chunks of added shards

Found by an independent test of the fixes, run by a model. It reported a healthy cluster while no server had a copy.

**Cause.** Since KB161, the first heartbeat can arrive before the topology. The reconciliation then asked only the shards of
`cluster.toml`.

**Fix.** It waits until the server knows as many shards as the heartbeat names.

**Cost.** A restarted server counts as a replica only once it has the topology.

**Tests.** `status_forgets_lost_chunks_of_added_shard.py`.
