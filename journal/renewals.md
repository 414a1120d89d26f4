# When a session renews

## Problem

Every session renewed every 500 ms, because renewals also detect a dead leader. A farm has a session for each client and shard, so 3,000 clients and
40 shards send 240,000 renewals per second: as many messages as the whole required load of 60,000 opens with their failed lookups. A renewal that
followed any reply was itself followed by an acknowledgement, which is a log entry.

During an election, each client also asked every replica every 50 ms, or, if the old leader was silent, only once per 750 ms.

## Options

1. **One renewal per server for all its shards,** as first designed. Each shard has its own loop, port and connection, so the server would pass each
   renewal between threads, and one stalled shard would delay the leases of the others. Not built.
2. **Renew only as the lease needs it,** every 2 s. A new leader cannot reach an idle holder before that holder renews, so an operation that
   conflicts with it would wait up to 2 s after the election. That misses the failover target. Not built.
3. **Every 2 s, and whenever an answer is missing.** An answer is missing if a request is 500 ms old, or if the leader's *server* has been silent for
   500 ms on all of its shards. A leader that steps down on a live server already tells its clients. This has the message count of option 1 under
   load, and no new message.

For the election, a replica that does not lead holds a renewal for up to 400 ms, and answers at once if it wins. A replica that has just stepped down
does not hold it, because clients ask it first. After a round without a leader, a client asks all replicas at once.

## Measurements

`farm_simulation --clients 100`, with five metadata servers and a round trip of 2 ms, in virtual time. A rate of 2,000 opens is 8,000 requests.

| | Every 500 ms | Option 3 |
|---|---:|---:|
| Frames per second beyond the requests, 20 shards, idle | 5,705 | 2,282 |
| The same at 2,000 opens per second | 8,141 | 2,270 |
| The same with 5 shards | 2,025 | 542 |
| Longest open when a leader's server loses power (one seed) | 1,091 ms | 713 ms |

The first three rows come from the schedule alone, and the last from the held renewals.

## Cost

A lease is up to 2 s old instead of 0.5 s. So a client serves from its cache through an outage of at least 5 s instead of 6.5 s, and a dead holder is
evicted up to 1.5 s sooner.

## On separate machines, the silence rule was still too much

Option 3 saves little when each server leads one shard, and that is the layout on machines whose network takes about 35,000 packets per second. With
3,000 clients, four shards on four 4-core servers and 4,000 opens per second, the opens had a median of 22.3 ms at a round trip of 2 ms.

4. **A new leader announces itself.** Clients already keep [connections to the followers](connection-storms.md), so a new leader sends `should_renew`
   on all of them. An idle client then renews only every 2 s, and the shared record of each server's silence is gone. This is option 2 with its
   objection removed, and it replaced option 3, which is in the commit "Renew less often, and hold renewals during an election".

| `capfs bench opens --clients 3000 --rate 4000`, one run each | Option 3 | Option 4 |
|---|---:|---:|
| Open: median; p99, ms | 22.3; 126 | 16.5; 128 |
| Failed lookup: median; p99, ms | 7.6; 60 | 5.4; 64 |

The medians fell by a quarter and the tails did not move; see [the farm on 100 machines](farm-load.md). A client connects to the followers within 20 ms
times the shard's session count. Until then, an idle holder finds a new leader after up to 2 s if the old one went silent.

## One packet for all shards of a server

With 30 shards, 3,000 clients still collapsed the servers; see [session credits](session-credits.md). Once a client had one connection per server, there were
two ways to make its renewals independent of the shard count.

5. **Option 1, a message to the server** that passes each part to its shard and collects the answers. It needs a second path for every rule of a renewal.
   Not built.
6. **The same calls, at the same instant, with a deferred priority.** A frame of that priority waits up to 20 ms for others of its connection. That is below
   the 40 ms of a delayed acknowledgement, so a round costs three packets. A slow shard misses the packet and delays nobody. Chosen.

The topology's long poll would have cost one server another three packets per round, so the response now carries the version instead. On 100 machines with 16
shards, an idle client cost a server 1.54 packets per second, and the root shard's leader 1.72. `IdleClientTest` checks the bound of 2 with 4 and 40 shards.

### Confirmations

Each renewal waited for a round of Raft heartbeats, and renewals arrive one by one. A regular renewal now accepts a confirmation that began up to a fortieth of
the lease earlier, and the client shortens its lease by that age. A successor is elected after that confirmation began and starts full leases, so this needs no new
assumption about clocks. A busy leader thus confirms 8 times per second for its regular renewals. Waiting for the next periodic heartbeat would have saved as much,
but would spread a server's responses over 100 ms and so over several packets.

We expected this to shorten the start of the simulated farm. It did not: 30.5 s before and after, because probes and topology polls dominated there.
