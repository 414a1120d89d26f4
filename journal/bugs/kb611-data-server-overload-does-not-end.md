# KB611: overloaded data servers never recover

Found by an independent test, run by a model, with 3,000 clients on separate machines; see [the report](../farm-faults.md). A load of 45 s above the data servers'
capacity never finished. Shard 0 lost its leader, idle mounts were evicted, and the cluster came back only after its clients had exited.

## Cause

A client could not tell a busy server from a dead one, and each of its reactions added load. After 75 ms it pinged, five times per second. After 325 ms it repeated
the request on another replica, opened five connections, reported to all replicas of shard 0 and polled for the map. The leader believed the reports.
Nothing took a repeated request back, so each was executed three times.

## Fix

[Overload](../../docs/protocol/data.md#overload) has the rules and their values.

| Rule | Mechanism |
|---|---|
| No answer causes less load | Pings, reports, refused attempts and map requests back off with jitter. A client reports to another data server, which relays 10 reports per second. The root shard holds a map request until a change, and spaces the callers |
| A busy server is not dead | Servers have separate network threads for other servers and for handshakes. The leader's timeouts follow the median heartbeat latency, and a silence of most servers that have many clients counts as an overload for 10 s |
| Servers admit what they can finish | Each reply has a busy delay and a window. A call that ends is withdrawn from the send queue, or cancelled at the server |
| One connection | A further one needs 256 KiB of unfinished calls on each open one, and a server that is not busy |

The server measures its overload by the rate of pings. That includes the queues in the kernel and the network, which it cannot see, and needs no clock of the client.

## Options and measurements

`DataOverloadTest` has 150 clients with up to 32 reads each, and 6 servers with a capacity of 1,428 reads per second. It is harsher than a real server in two ways:
a ping costs as much as a read, and heartbeats wait in the same queue as the reads. The load is five times the capacity. Each row adds to the one above.

| Step | Cold connections, 60 s | Open connections, 20 s | Longest call after a power loss of 8 s | Map changes |
|---|--:|--:|--:|---|
| Credits from the rate of pings; a fixed pool of 1,024 requests; relayed reports; cancellation; one connection | 34% | 17% | 27.8 s | 22 and 7 |
| The client's own latency as a least busy delay; a pool of 500 ms of work; a window of 4 before the first reply; the leader's rule for a general silence | 76% | 53% | 26.5 s | 0 and 7 |
| With many competitors: repeated pings after 2 s, and no failover while two servers are overdue | 77% | 75% | 23.3 s | 0 and 8 |
| One client in four reports, and none reports a pending handshake among other silent servers | 84% | 77% | 20.9 s | 0 and 10 |
| The leader counts open connections instead of active ones | 84% | 84% | 19.5 s | 0 and 0 |

The ceiling with long queues is 91%, because each request then needs an acknowledgement of its own. A dead server at a quarter of the capacity delays a read by at most 0.76 s, and causes 2 reports.

Wrong guesses:

- Credits alone would suffice. They arrive behind the queue that they report: at a sudden overload, no reply came for 2 s, and by then every read had been repeated twice.
- Repeated pings are cheap. In the first 2.4 s there were six for each server and client, as many as reads.
- The heartbeat could say whether many clients are *active*. After an idle period, the last one before the overload says no.

Not built: heartbeats every 100 ms instead of any report, which would mark an idle server down after each pause of 250 ms; a budget of pings in each client, which would delay
the failover of a single client with slow writes; a priority queue in the event loop, because no run marked a server down without it.

On one machine that other builds saturated, `data_server_overload_does_not_end.py` with 0.5.0 had not finished after 80 s, and had marked servers down 98 times. With the fix it finished after 34 and 35 s,
with none marked down and no election. But 170 and 1,428 leases lapsed, with the whole cluster on 10 shared cores. With `RATE=6000`, which still overloads the data servers, none lapsed,
and more opens completed: 3,259 per second, against 1,933 and 1,245. So the load generators probably starved their own clients; that is not proven.

Alternating with 0.5.0 on that machine, the median handoff of 100 MB took 203, 168 and 168 ms, against 201, 176 and 158. After a data server was stopped, the median `fsync` took 625 and 612 ms, against 603 and 592.

On an otherwise idle 32-core machine, the script alternated between the two binaries at its default rate. No lease lapsed with the fix, which supports that explanation. Separate machines remain to be measured.

| Three runs each | 0.5.0 | ea352f3 |
|---|--:|--:|
| End of a load of 20 s, s | Not within 80 | 32, 31 and 31 |
| Servers marked down | 50, 45 and 51 | 0 |
| Lapsed leases; wrong or failed operations | No report | 0; 0 |
| Cold opens per second | No report | 3,728, 3,348 and 3,654 |
| Longest call, s | No report | 28.2, 28.7 and 28.2 |

Shard 0 logged two leaders in each run with the fix. The second is probably the transfer to the preferred leader after the start; the logs were not kept.

## Cost

- A handoff beside slow nodes [took 12% longer, and a cold read with `dd` 38%](../cost-of-the-lost-data-fixes.md), probably because of this fix.
- With 48 or more clients, a silence of most data servers at once is marked after 10 s instead of 2 s. A refused connection still counts at once.
- During an overload, a dead server is left when the map says so, after 250 ms plus four heartbeat latencies.
- A client with many competitors notices the end of a partition up to 4 s later, and another one up to 2 s later.
- A server has up to nine more threads.

## Tests

`DataOverloadTest.*`, `AbandonedReadTest.*` and `data_server_overload_does_not_end.py`. The mutations are listed in [Testing](../../docs/testing.md#safeguards).

Four tests depended on the random numbers of their seed, which any change of the messages shifts:

- `PlacementTest.WritesFollowFreeSpace` failed for 10 of 16 other seeds before this change. Concurrent writes preferred the small server, because it had the fewest unfinished writes.
  That count is now weighted by the server's share, and the test is unchanged.
- `PlacementTest.FullServerThatIsAloneInItsDomainRefusesNoWrite` now writes until the server is full, because a heartbeat may divert the last chunks.
- `HealingTest.CopyOnAPreviousDiskDoesNotCountForAWrite` now waits for its precondition, because the first attempt may go to an unreachable server.
- `FileUseTest` now repeats a collection that a transfer of the leadership has interrupted.
