# KB138: `dev up` failed after the removal of a server

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `dev up` started the removed server, which exited, and then stopped the cluster.

**Cause.** It took every credentials file for a server that had been added.

**Fix.** If a server is not in `cluster.toml`, `dev up` starts the metadata servers first, and then omits the servers that their topology has removed.

**Cost.** A removed metadata server that still has its credentials and state is started, and runs without a shard.

**Test.** `dev_up_fails_after_server_removal.py`.
