# KB108: a root leader that could not reach the data servers stopped all writes

Found by an independent test of the data servers, run by a model. It marked every data server down, and a new mount's `fsync`
never returned.

**Cause.** Missed heartbeats marked a server down even if that left no copyset writable, and the leader kept its role.

**Fix.** If silent servers would leave no copyset writable, the leader first tries for 2 s to transfer the leadership. A refused
connection is no such evidence, and counts at once.

**Cost.** When those servers really are unreachable, the leadership passes through the replicas once, which delays the change of
the map by about 2 s for each.

**Tests.** `leader_without_data_network_stops_writes.py`, `PartitionTest.LeaderThatReachesTooFewDataServersTransfersItsRole`.

**Failed attempt.** The first version only left the map unchanged. That does not help a leader that reaches a minority, and no
restarted server could join.

**Elsewhere.** A data server asked only a shard's leader to confirm a new session, so the same partition of any other shard's leader
stopped that session's writes. A follower now confirms too (`DataFaultTest.ShardLeaderThatNoDataServerReachesStopsNoNewSession`).
Collection and reconciliation still need each shard's leader, and wait for the end of such a partition.
