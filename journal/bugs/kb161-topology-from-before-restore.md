# KB161: one old metadata server took restarted data servers out of a restored cluster

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** One of three metadata servers returned with its disk from before a restore. A data server that restarted then could stay `down`.

**Cause.** The first topology that a process got fixed its incarnation, even if no root leader had confirmed it.

**Fix.** Data servers and clients take their first topology only from a server that has heard from the root shard's leader. Commands and metadata
servers prefer such an answer, and use another only if none comes. A metadata server counts its first confirmation after a start or an outage only
if the leader has sent its whole topology, with the same incarnation.

**Failed attempt.** The first fix lacked that last rule. The leader sends no topology to a server whose version is not lower, so the old server took
the empty reply for a confirmation and passed on its own topology as current. The script still failed in 18 of 30 runs.

**Cost.** A data server or client that starts while the root shard is down learns the topology only when that shard returns.

**Test.** `old_metadata_server_disables_data_servers.py`.
