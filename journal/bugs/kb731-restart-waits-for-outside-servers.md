# KB731: five restarted replicas waited for two servers outside their shard

**Found by** an independent test of the fix of [KB578](kb578-old-disks-of-smaller-group.md), run by a model. It was a regression of that fix.

**Symptom.** Two of seven metadata servers were down, and had never had a replica. After a restart of the five replicas, the shard had no leader.

**Cause.** The restart rule could not exclude this history: the group grew to seven while two voters were down, and the other three started from old copies. [The first attempt](kb730-finds-in-the-limit-fixes.md) showed that no answer excludes it.

**Fix.** The history can no longer happen. A promotion to seven or nine voters waits until each of them has stored the membership with the learner. So every true disk of such a group shows at least that many members.
If no answer does, the group's true disks are all silent, and they are a majority. Five replicas therefore wait only while four metadata servers are silent.

The replacement of two dead voters at once passed through seven voters, and would have waited for ever. A silent voter that is being drained now leaves before that promotion. That never lowers the number of failures that the group tolerates.

**Rejected.** The same rule for three and five voters would stop a shard of three from growing while one server is down, which is when it is needed most.
Storing each growth on the data servers would also end the remaining waits, but needs a new stored format.

**Cost.** A shard does not reach seven or nine voters while one of its assigned servers is down. That includes the replacement of a lost disk in such a shard.

**What remains.** Five restarted replicas wait while four metadata servers are down. Two of three wait while two servers outside the shard are down, as KB578 says.
A shard that release 0.5.0 grew beyond five replicas is covered only once each of its voters has caught up.

**Tests.** `five_restarted_replicas_wait_for_other_servers.py`, `RestartRuleTest.FiveRestartedVoters*`, `RestartRuleTest.ThreeOldDisks*` and `LargeGroupTest.*`. The Spin model has no membership changes.
