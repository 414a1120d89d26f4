# KB214: a shard's leader that the data servers could not reach stopped all repair

**Found by** an independent test of the servers, run by a model. The fix of KB108 had left it.

**Symptom.** 90 s after a data server's death, 6 of 8 copysets were still degraded, and a removed file's chunks stayed.

**Cause.** Repair and collection query each shard's leader. Only the root shard's leader notices such a partition and hands over.

**Fix.** For a minute after a data server has failed to reach a leader, it lets the followers pass its queries on. The leader still executes them, so the answers mean the same.
A handover was rejected, because it does not help if only some data servers are cut off.

**Cost.** One failed query each minute, and one more hop.

**Tests.** `shard_leader_without_data_network_stops_repair.py`, `ReconfigurationTest.DrainFinishesAlthoughNoDataServerReachesTheLeaderOfAShard`.
