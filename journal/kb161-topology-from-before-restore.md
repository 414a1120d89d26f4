# KB161: one old metadata server took restarted data servers out of a restored cluster

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One of three metadata servers returned with its disk from before a restore. A data server that restarted then could stay `down`.

**Cause.** The first topology that a process got fixed its incarnation, even if no root leader had confirmed it.

**Fix.** Data servers and clients take their first topology only from a server that has heard from the root shard's leader. Commands and metadata
servers prefer such an answer, and use another only if none comes.

**Cost.** A data server or client that starts while the root shard is down learns the topology only when that shard returns.

**Test.** `old_metadata_server_disables_data_servers.py`.
