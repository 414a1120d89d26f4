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

## Not built

- **Session resumption.** A ticket contains the client's certificate, which the server parses again, and the record layer expects no tickets.
- **One connection per server for all its shards.** It divides the handshakes and descriptors by the shards per server, but every frame would then
  pass from a shared connection to its shard's loop, and one shard's backpressure would stop the others.

## The fix caused a 23 s stall

On [100 machines](farm-load.md), a metadata server returned after a power loss and got a leadership back 6 s later. The shard then had no working leader
for 23 s. All 3,000 clients connected to the new leader at once. Its heartbeats used existing connections and kept it in office, but its appends needed
new ones, and each step of those handshakes waited in the same queue as the clients'. This cause is inferred from the logs and the code.

5. Outgoing handshakes have their own threads.
6. A leadership returns to its preferred server only after the time in which the clients connect to a follower.
