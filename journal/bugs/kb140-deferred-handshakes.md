# KB140: a server deferred its clients' handshakes, and evicted them for their silence

**Found by** an independent stress test, run by a model.

**Symptom.** Three overloaded metadata servers were restarted under 1,000 clients. Between 520 and 2,549 of 3,000 sessions were evicted.

**Cause.** The listener told clients to return after up to 10 s, a whole lease. The lease clock knew nothing of that.

**Fix.** The transport reports a backlog until every deferred client is due and has passed the queue, and while the queue takes over 1 s. A session without a
connection ends no earlier than half a lease after that. A server with a backlog also declines the leadership.

That left 38 to 164 evictions in four of six runs, of connected clients that fell silent. Samples of the load's threads showed why: a client's own "connect" threads had a
niceness of 10, and stayed runnable for seconds without running, while its event loops slept, probably on a lock that those threads held. The clients then ended
their sessions as paused. Outgoing handshakes now have the normal priority. The backlog is read without a lock for the same reason.

Stopping the whole lease clock was rejected, because a connected client's silence is not the server's fault.

**Cost.** During a backlog, a dead client that has no connection delays others for longer than a lease. Anybody who reaches the port can cause a backlog, so the limit is 30 leases.

**Limit.** A worker that serves peers still accepts their handshakes on threads of low priority.

**Tests.** `deferred_handshakes_evict_clients.py` and `SlowHandshakeTest.*`.
