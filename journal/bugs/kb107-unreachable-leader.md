# KB107: a leader that the clients could not reach evicted them all

**Found by** an independent test of the metadata servers, run by a model.

**Symptom.** The clients reached two of three servers. The third kept leading, nothing completed, and every buffered write was lost after one lease.

**Cause.** The leader could not tell a dead client from one that does not reach it, although each client was sending its renewals to the followers.

**Fix.** Followers report those sessions to the leader. A reported session ends only if it blocks a request or has a lock (KB169). If at least half of the sessions are
reported and have been unheard for 70% of a lease, the leader hands over. It then declines the leadership for 10 minutes; otherwise the preferred leader would
return after 5 s, and the short terms would keep a dead holder from being evicted. A leader that sees late renewals is overloaded, and does not hand over.

A second independent test, by a model, found that clients without a session still waited for ever. Followers now also report attempts to open one
(`unreachable_leader_blocks_new_sessions.py`).

**Cost.** The shard stops for about 70% of a lease, and again after each 10 minutes while the fault lasts on its preferred leader.

**Limit.** A minority of clients that cannot reach the leader waits until it can, and is evicted if it blocks others.

**Tests.** `unreachable_leader_evicts_all_clients.py` and `UnreachableLeaderTest.*`.
