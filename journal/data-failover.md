# Telling a failed data server from a slow one

## Problem

A silent server may delay a request by less than 1 s. But 32 chunks of 1 MiB on a 50 MB/s link take
0.67 s, and several times that when clients share the link. No request timeout satisfies both.

## Design

Requests have no short timeout. A caller that hears nothing pings the server on a separate connection,
and only a server that answers nothing at all is failed over. A slow server gets hedges from a small
budget, and the first attempt keeps running, so nothing can livelock. The caller reports a silent server
to the root shard, whose leader tests it at once. Heartbeats frequent enough to do that alone would keep
an idle cluster busy.

## Pings are late on a congested link too

`SlowLinksCauseFewHedgesAndNoFailover` writes and reads 32 chunks at a time, 192 requests in all. On its
2 MB/s simulated links a ping waits up to 2 s behind data. The table shows the requests sent.

| Version | Requests |
|---|---|
| Ping timeout follows the mean ping latency | 440 |
| It jumps when two servers are late together, and expires after 5 s | 277 |
| Also when one server is late twice; kept for each server | 206; 238 after unrelated changes altered the schedule |
| Exponential decay in place of the expiry | 217 to 271 over 12 seeds |
| After recent congestion, a failover waits for the map to confirm it, or for 2 s more | 196 to 200 over 12 seeds |

The wrong guess was that a better estimator would do. The 206 was one lucky seed. Any estimate is
sometimes too low, and one false alarm resends a third of everything in flight. The leader has a
different path to the server, so its verdict is independent evidence.

The price: for some seconds after congestion, a server that really goes silent is noticed later than
1 s. A closed connection is still noticed at once.

## Real sockets

All processes shared one loopback device, limited to 50 MB/s by `tbf`, with queues of 50 ms and of
400 ms. One mount wrote 256 MiB to three replicas, and three mounts then read it at once. Each phase
moves 805 MB and took 16.6 to 16.7 s, which is the link's rate. The clients sent 256 to 260 requests
for 256 chunks, and no server was marked down.

## Other corrections

- A broken connection first excluded that server from the rest of the operation. After a server's
  restart, a read then waited 5 s for a dead replica although the restarted one had the chunk.
- Writes were first balanced by the calls to each primary, which left one of seven servers with 24
  chunks where 30 were expected. They are now balanced by the writes in progress on every member.

## When an operation gives up

Hashing small chunks on the event loop shifted the simulated timing, and two tests showed that `kUnavailable` came too early. Callers retry after it, so the cost was a delay only.

- Ten refusals by servers that were just joining ended a write shortly before they could accept it. A newer map now allows a further attempt, up to 20.
- A write waited 1 s for a usable server, and the map with a restarted server had not reached it by then; two heartbeats alone take that long. It now waits 3 s from its last attempt.

With both changes, `ChunkIoTest.MinorityTakesNoWrites` and the two `RebootTest` cases pass on seeds 1 to 100.
