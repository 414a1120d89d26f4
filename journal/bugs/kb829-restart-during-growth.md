# KB829: a restart while the replica count grew left the shard without a leader

**Found by** an independent test, run by a model. It was a regression of the fix of [KB578](kb578-old-disks-of-smaller-group.md).

**Symptom.** After `set-shards --replicas` from 1 to 3, or from 3 to 7, the old replicas restarted before the new ones had joined. All servers ran, but the old replicas stayed `waiting` and the new ones `joining`.

**Cause.** The restart rule needs the answers of the new hosts. Those answer only once they have joined, and without a leader they joined only a majority of the new placement.

**Fix.** If all hosts answer, a new replica also joins the topology's group when most of that group's own voters run.

**Rejected.** Joining any replica of the topology's incarnation would bind emptied servers to one forgotten disk, and so block a restore. Joining while a host is silent would let an old and an empty disk hide the only true one.

**Limit.** Such a restart waits until every new server runs.

**Tests.** `restart_before_added_replicas_join_blocks_shard.py` and `LargeGroupTest.RestartBeforeTheAddedReplicasHaveJoinedElectsALeader`.
