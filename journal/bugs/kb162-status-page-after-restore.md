# KB162: the status page kept the topology from before a restore

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** The page reported a healthy cluster while a shard that was added after the restore had no leader.

**Cause.** A process refuses a topology of another incarnation, and the status query ignored that refusal.

**Fix.** Each status query fetches the topology anew, from the servers of the file and of the previous topology.

**Cost.** Each query transfers the topology.

**Test.** `status_page_keeps_topology_after_restore.py`.
