# KB140: a server deferred its clients' handshakes, and evicted them for their silence

**Found by** an independent stress test, run by a model.

**Symptom.** Three overloaded metadata servers were restarted under 1,000 clients. Between 520 and 2,549 of 3,000 sessions were evicted.

**Cause.** The listener told clients to return after up to 10 s, a whole lease. The lease clock knew nothing of that.

**Fix.** The transport reports a backlog until every deferred client is due and has passed the queue, and while the queue takes over 1 s. A session without a
connection ends no earlier than half a lease after that. A server with a backlog also declines the leadership.

Stopping the whole lease clock was rejected, because a connected client's silence is not the server's fault.

**Cost.** During a backlog, a dead client that has no connection delays others for longer than a lease. Anybody who reaches the port can cause a backlog, so the limit is 30 leases.

**Tests.** `deferred_handshakes_evict_clients.py` and `SlowHandshakeTest.*`.
