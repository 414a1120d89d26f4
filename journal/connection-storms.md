# Thousands of clients connect at once

## Problem

With 3,000 clients and four shards on one 32-core machine, `capfs bench opens` needed 60 s to look up 64 directories. The shards evicted 5,864 sessions
whose clients were running, and leaders changed. A profile had 40% of the machine's time in OpenSSL's handshakes, on the network threads.

The handshakes shared those threads with Raft's heartbeats and the renewals, so both timed out. Each timeout then caused more handshakes: a client
whose first call had no answer after 500 ms tried the next replica, and after 3.5 s it closed the connection whose handshake was still queued.

## Changes

1. Handshakes run on their own threads, with a niceness of 10. A server's handshake timer stands still while the handshake waits for such a thread.
2. Once the TCP connection exists, a client waits 20 s for the handshake, and does not replace a connection that has never answered before that.
3. A client waits 1.5 s for a session before it tries another replica, and backs off between rounds.
4. A client connects to the followers at a random time, within a minute for 3,000 clients. Otherwise a new leader would start with 3,000 handshakes.

They were measured together, once each, while other jobs kept the load average between 120 and 240. Clients and servers share the machine.

| | Before | After |
|---|---:|---:|
| 1,500 clients: time to look up the directories | 38.2 s | 6.8 s |
| Evicted sessions | 464 | 0 |
| 3,000 clients: time | 60.1 s | 33.1 s |
| Evicted sessions | 5,864 | 16 |

We did not build one connection per server then, for fear of a thread hop and of one shard's backpressure stopping the others. [Both were avoidable](shared-connections.md).

## The fix caused a 23 s stall

On [100 machines](farm-load.md), a metadata server returned after a power loss and got a leadership back 6 s later. The shard then had no working leader
for 23 s. All 3,000 clients connected to the new leader at once. Its heartbeats used existing connections and kept it in office, but its appends needed
new ones, and each step of those handshakes waited in the same queue as the clients'. This cause is inferred from the logs and the code.

5. Outgoing handshakes have their own threads.
6. A leadership returns to its preferred server only after the time in which the clients connect to a follower.

## Admission

On 547 machines, 3,000 clients and 30 shards still collapsed. One server had accepted 38,600 connections where 10,000 were needed. On one machine with 8 shards,
the clients were still connecting after 8.5 minutes, with 47% of all CPU time in their handshakes. Both steps of a handshake waited in one FIFO queue on each side, so
a busy client answered after the server's 5 s, the server's work was lost, and the client started again at once.

| Option | Judgement, by reasoning |
|---|---|
| Longer timeouts | Any fixed timeout is exceeded at some size, and a flood of one host stays ahead of everybody |
| The client waits for a plain-text permit before its ClientHello | One more round trip for every connection, and an old peer gets no TLS alert that names the cause |
| A limit on each client's concurrent handshakes | Dead addresses would occupy the slots |
| **Decide at the ClientHello, and answer with a time to return** | Chosen. It costs nothing without overload. The client sends the same bytes again, so a deferral causes no public-key work on either side |

- Later steps precede first steps. On the client, that replaces a concurrency limit: it creates a ClientHello only when no answer waits, and connects only then.
- The capacity is a time, 2 s at the measured rate, because threads of niceness 10 get a tenth of a busy core.
- Reserved capacity needs the peer's role before authentication. Source addresses do not tell it: an administrator runs anywhere, and all processes share loopback.
  So the ClientHello claims it, and the certificate is checked afterwards. A false claim gains a worker nothing, and a flood of them gets one host's share of two threads.
- During the reconnection backoff, calls fail at once. Delaying them would add up to 500 ms to each attempt to find a new leader.

In `HandshakeAdmissionTest`, 2,000 simulated clients connect at once to a server that needs 20 ms for each, 40 s in all. It performs exactly 2,000 handshakes for them, and
another server connects within 200 ms in the middle. With real processes and [shared connections](shared-connections.md), 3,000 clients on one machine caused no deferral at all,
so admission's own gain at that size is unmeasured.

## A slow resolver

The 5 s for a connection included the name lookup. With a dead first name server, glibc answers after just over 5 s, so no connection ever succeeded. Asio also runs all
lookups of a network thread one after another, and cannot cancel one. A longer timeout would still put 5 s into each failover. Lookups now run on their own threads, once per
name, and the last answer is used while the next is pending. Commands resolve the metadata servers before their own timeouts start. With 10 s for each lookup,
`capfs status` reported a healthy cluster after 10.1 s.
