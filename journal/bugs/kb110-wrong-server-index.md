# KB110: an empty metadata server stored the wrong server index

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the removal of a server, an empty server that started first never rejoined shard 0, and its next start failed.

**Cause.** `capfs config` omits removed servers, so the file's indices differ from the topology's. The root replica started with the file's
index, stored it, and kept it when the topology arrived.

**Fix.** The index is binding only once the replica has a group. A replica without a topology joins no group that has one, and the
supervisor restarts its replicas when the topology gives it another index.

**Cost.** None. A directory that an earlier release left in that state must still be emptied.

**Test.** `empty_server_stores_wrong_server_index.py`.
