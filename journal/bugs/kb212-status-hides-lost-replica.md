# KB212: `status` told the operator to start a running server

**Found by** reading, in an independent test of the metadata servers that a model ran.

**Symptom.** Three metadata servers lost power, and one came back with an empty disk. The shards had no leader. `status` said that this server had not answered and should be started.

**Cause.** The restart rule waits for the lost replica, not for its server. The message named only the server.

**Fix.** `status` compares the server's replica with the membership, says that it runs but has lost its replica, and names the override as the remedy.

**Cost.** None.

**Test.** `status_hides_lost_replica_after_power_loss.py`.
