# KB610: `status` and `ok-to-stop` passed replicas that still replayed

**Found by** an independent test of the metadata servers, run by a model.

**Symptom.** In a rolling restart that waited for both commands, the leader stopped while both followers replayed their logs. The shard served nothing for 28 s.

**Cause.** "Caught up" meant that the log was stored. [KB109](kb109-replaying-leader.md) had left that in the two commands.

**Fix.** For an administrator, a replica that does not lead waits up to 750 ms until it has applied the log that it had at the request. Otherwise it reports `is_replaying`.
It is then `catching-up`, and counts neither for `ok-to-stop` nor for the tolerated failures. The shard still counts as writable, because such a replica acknowledges entries.

**Rejected.** A limit on unapplied entries says nothing about time. The age of the oldest unapplied entry is small in the first second of any replay.

**Cost.** Both commands take up to 750 ms longer. A follower whose store is that far behind under load makes `status` fail.

**Tests.** `status_is_healthy_during_replay.py` and `ReplayTest.*`.
