# KB71: a metadata server deleted another server's replicas

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A server that was started with another server's state directory deleted every shard that was not assigned to itself.

**Cause.** Only a replica that was started read its identity file. The deletion went by the directory's name.

**Fix.** The server checks the identities of the unassigned shards at its start, and refuses another server's or cluster's. It checks again before
each deletion, and keeps a directory whose identity is damaged or names another incarnation than the topology. A server that the topology
does not list deletes nothing.

The same mistake elsewhere: whether damaged state may be moved aside depended on the replica count that was known when the replica started,
which can be that of `cluster.toml`. It now uses the newest topology.

**Cost.** A directory that is kept must be removed by hand. The log names it.

**Test.** `metadata_server_deletes_other_servers_replica.py`.
