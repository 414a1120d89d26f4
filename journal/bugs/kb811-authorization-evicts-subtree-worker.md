# KB811: an outage of other shards gets a subtree worker evicted

**Found by** an independent test, run by a model.

**Symptom.** 64 jobs of a `--subtree` mount waited for two silent shards. When another mount changed a cached file of a healthy shard, the worker was evicted, and lost the buffered writes of an unrelated output.

**Cause.** A leader authorizes a session's requests in order, and the acknowledgement of the revoke waited behind them. A read of a silent shard took 500 ms, and its failure was remembered for 200 ms.
So with two such shards, every request took that long. A frozen local record cost 400 ms each time. The leader took its own delay for a stuck client.

**Fix.**

- A renewal counts the answers in the authorizer's queue as progress, so no delay there evicts. The client already reports a flush that waits for its commit.
- After a failed read, `RecordReader` refuses at once until a probe in the background succeeds. A silent shard and a frozen record each delay the queue once. A frozen record no longer refuses the other records of its shard.

A deadline for each queued request was rejected: it would also refuse requests in a healthy but slow cluster.

**Cost.** A probe every 0.2 to 0.7 s for each such shard or record, until 30 s after the last refusal.

**Test.** `subtree_authorization_evicts_worker.py`, with its variants.
