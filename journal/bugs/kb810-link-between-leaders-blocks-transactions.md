# KB810: one failed link between two shard leaders blocks their transactions

**Found by** an independent test, run by a model.

**Symptom.** Two of five metadata servers could not reach each other. Every shard had a leader, but a rename between their shards, and a subtree worker's read, waited until the link returned.

**Cause.** A leader called another shard's leader only directly.

**Fix.** After a timeout or a failed connection, `ForwardingClient` lets the followers forward its calls for a minute. The permission is the call's payload, with its timeout and priority, so it covers every call of the file service:
transactions, authorizations, quotas and purges. A forwarded call has no payload, and is not forwarded again.

A handover of the leadership was rejected: the balancing would undo it, and with 16 shards on 16 servers each choice separates another pair.

**Remainder.** The root shard's survey of the shards and the copying of certificate revocations still need the direct link. So does a shard with one replica.

**Cost.** While the link is down, one call per minute waits for its timeout. For a minute after a leader's failure, calls can take an additional hop.

**Test.** `link_between_leaders_blocks_transactions.py`, `CrossShardTest.FollowerForwardsTransactionAroundFailedLinkBetweenLeaders`.
