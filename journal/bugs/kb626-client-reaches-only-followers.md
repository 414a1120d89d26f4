# KB626: a client that reached only the followers waited, or lost its buffered writes

**Found by** an independent test, run by a model. It was the recorded limit of [KB107](kb107-unreachable-leader.md).

**Symptom.** One of three clients lost its route to a shard's leader. Its `fsync` waited for the whole fault, while `status` was healthy. A reader of its file got it evicted, with its buffered writes.

**Cause.** Only the leader serves a session, and it handed over only for half of the clients.

**Fix.** `ConnectionRelay` sits between a replica's endpoint and its transport. The followers already reported the sessions that ask them. Once most sessions were heard a quarter of a lease later than a reported one,
the leader has that follower relay the connection. All its frames then pass, with the identity of the client's certificate, so the leader applies the same authorization, revocation and lease rules.
The client is unchanged: it finds a replica that answers as the leader. It returns when the leader's announcement reaches it directly.

**Options,** all judged on paper.

- A handover for a single client moves the leadership without end if two clients miss different servers.
- Forwarding only renewals keeps the session, but the client can neither commit nor answer a revoke.
- A decision by the client or the follower cannot tell an unreachable leader from an overloaded one, whose 3,000 clients would then all use relays. The leader can.

**Cost.** The client stops for 40 to 60% of a lease when the fault begins, and again when an unreachable server gets the leadership back. Each request takes one more hop.
Relayed requests share 256 MiB at the leader; further frames are dropped and repeated. `MisdirectedRenewals` has two more fields, and there are three new messages.

**Limits.** No relay starts while the leader sees late renewals or a backlog of handshakes. Commands without a session, such as `fsck`, still need the leader. A new mount needs up to 15 s, because its timeouts double.

**Tests.** `minority_client_waits_for_unreachable_leader.py` and `RelayTest.*`. `unreachable_lock_holder_is_never_evicted.py` expected such a client to lose its lock. It now expects the client to keep it and to work,
and to lose it once no server is reachable. `RelayTest.LockIsReleasedIfItsHolderGetsNoRelay` covers the rule of KB169.
