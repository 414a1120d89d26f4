# One connection for all shards of a server

## Problem

Each replica had its own port, so 3,000 clients and 30 shards needed 270,000 connections. Their handshakes and renewals [collapsed the servers](connection-storms.md#admission).
Each replica has its own event loop, and one that stalls must not stop the others.

## Options

Compared by reasoning. Only the last was built.

| Option | Consequence |
|---|---|
| One loop reads all connections and posts to the shards | A thread hop for each request, and one core for the whole server |
| Streams with byte windows, as in HTTP/2 | Window updates are more packets, and sessions have credits already |
| Pause the connection for a slow shard | The other shards lose their renewals |
| **The network thread reads the channel and dispatches to that loop. Above a backlog, it refuses** | An idle loop still [runs inline](inline-dispatch.md). The backlog limit is above what a session may send, so it only stops a faulty client |

The router is a `TransportHandler` that offers `Transport`s, so the simulator runs the same code, and replicas did not change. The channel is a field of `Address` that is
never stored, so cluster files and topologies did not change either. Replicas keep their own outgoing connections, so one shard's snapshot cannot delay another's heartbeat.

Two signals had come from the connection itself. A stopped replica closed it, which is now a "channel closed" frame. An unanswered ping replaced it, which would now disconnect
healthy shards, so the router answers pings.

A callback that blocks while it runs inline still stops the other connections of its network thread, as before.

## Results

Three metadata servers and 8 shards on one shared 32-core machine, one run each, together with admission and the new renewals.

- `capfs bench opens --clients 3000`: one server had 497, 1,587, 2,453 and 3,024 connections at intervals of 2 s, and then stayed at 3,050.
- The router's two tree searches were the largest user-space item in the servers' profile, at 3.2%. They became a hash table and a sorted vector; the gain is unmeasured.
- With 40 shards, a packet capture of an idle mount shows three packets for each server and round of renewals: all requests, all replies and an acknowledgement. That is 1.5 per second,
  with no keepalive. Deferred frames achieve it without a renewal message that names several shards: a slow shard simply misses the packet.
- We had not counted the 10 s long poll for revocations, which took five packets each time and brought shard 0's leader to 2.0 per second.
