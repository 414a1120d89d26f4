# KB109: a server became the leader while it replayed its log

**Found by** an independent test of the metadata servers, run by a model.

**Symptom.** A restarted preferred leader with a cold disk got the leadership back after 5 s, and served nothing for 30 s.

**Cause.** "Caught up" meant only that the log was stored, not that it was applied.

**Fix.** A follower whose committed entries have waited for 1 s declines the leadership in its replies. The leader does not hand over to it, prefers another
successor when it stops, and the follower campaigns only after 1.8 s without a leader.

`status` and `ok-to-stop` still count such a follower: it stores entries and votes, so the shard stays available with it.

**Cost.** If only declining replicas can win, an election takes about 1 s longer.

**Tests.** `replaying_replica_takes_leadership.py` and `ElectionTest.ReplicaThatDeclinesTheLeadershipWinsOnlyIfNoOtherCan`.
