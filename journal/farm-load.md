# The farm's load, from the simulator to 100 machines

The goal is 3,000 clients on 1,000 machines: 60,000 cold opens per second at a p99 of 5 round trips, and 25 GB/s. That run has not been made. This
entry follows the bottleneck through the cheaper steps.

## The benchmark

- The load is open-loop. A closed loop sends less during a stall, which hides it.
- The clients count their own cold opens, because the benchmark cannot see from outside whether an open through a mount needed the authority.
- Artifact reads are paced block by block. Whole files at full speed would put the 4 GB reads at the start of a two-minute run, and nothing after them.
- One generator runs on a mount, on a bare client and in the simulator.

## Steps

| Step | Result | Bottleneck |
|---|---|---|
| `farm_simulation --clients 10000 --shards 4 --rate 10000 --duration 16s --power-loss` | No error and no lost session; the longest open took 755 ms. It needs 10 GB and 12 minutes | Renewals: 128,000 frames per second for 40,000 requests. See [renewals](renewals.md) |
| 3,000 clients on one machine | 60 s to open their sessions, with 5,864 evictions | TLS handshakes. See [connection storms](connection-storms.md) |
| 3,000 clients on 86 machines, 4 shards on four servers | The queues grew from 7,500 opens per second; leases lapsed from 11,250, but no session was lost | Packets; below |
| The same with a power loss, and the server's return | A 23 s stall of one shard, 88 ms after the fix | [Handshakes again](connection-storms.md#the-fix-caused-a-23-s-stall) |

[The earlier figures](speed-before-0.5.0.md#farm-load) are the last ones. Beside the first power loss, `capfs check` ran on 12 mounts, four of which lost power:
38,631 checked operations, no violation, and a clean `fsck`.

## Packets limit the test machines

One metadata server, with 12,600 connections from 3,000 clients. Ranges over the four servers:

| Cold opens per second in the cluster | Packets per second | The tunnel's thread, % of a core | capfs, % of a core |
|---|---|---|---|
| 0 | 12,000-18,000 | 30-40 | 27-76 |
| 2,000 | 23,000-30,000 | 45-56 | 64-87 |
| 4,000 | 22,000-34,000 | 47-57 | 77-91 |
| 6,000 | 29,000-37,000 | 54-60 | 87-95 |

A failed lookup is one round trip and has a median of 3.1 ms at the lowest rate. An open adds a commit, and takes 9.8 ms. The idle cost is a third or more
of the packets at every rate, and adding shards does not divide it. Renewals explain about 5,000 of those packets, and TCP keepalives, every 10 s on every
connection, up to 5,000 more; these two are computed, not measured.

## What to try before 1,000 machines

1. Count the idle packets by kind, and lengthen the keepalive interval of the connections to followers and for the topology.
2. `read_capabilities = "superset"`, which removes the commit from an open. On one machine its p99 was 2.4-4.0 ms against 9-28 ms; see
   [read capabilities](read-capabilities.md) for its cost after a failover.
3. A restart of all clients took 31 to 36 s until the last had its directories, against a target of 30 s, with 35 clients on each core. The bytes fetched
   again were not measured.

## 16 servers, after the session redesign

With [shared connections](shared-connections.md), [credits](session-credits.md) and [name filters](name-filters.md), measured only together, 16 servers completed
77,000 cold opens per second with three replicas and no prefetch, where the one-core workers saturated. Means over the servers:

| Cold opens per second in the cluster | Packets per second | The whole machine, % of a core | capfs | Its shards' loops |
|---|---:|---:|---:|---:|
| 0 | 5,100 | 124 | 29 | 2 |
| 5,000 | 11,900 | 221 | 66 | 8 |
| 50,000 | 21,800 | 281 | 96 | 30 |
| 77,000 | 25,300 | 290 | 108 | 38 |

At the start, every server had its 3,000 connections after 5 to 9 s. The shard of the directories' parent then ran at 42,000 to 45,000 packets and 21,000 to 31,000 logged lookups per second
until the end, at 13 s. [Bulk grants](subdirectory-prefetch.md) removed that bottleneck.

## Default options still collapsed

The benchmark turns sibling prefetch off, so that every open is cold. With it on, five replicas and 120 directories, 10,000 opens per second had a median of 19 s, and a server grew to 4.1 GB.
No lease lapsed. The cause is inferred from the code: a reply with siblings has up to 256 KiB, and the prefetch budget is charged only when it arrives, so every lookup that was sent during the
delay asked for siblings too. A client now asks for none while such a lookup is older than 50 ms, nor for 64 times the duration of a slow one unless its prefetches were used.
That reacts only to a queue that already exists, so a leader with many active sessions now also limits such lookups to 100 per second. In `SiblingLoadTest`, 150 clients otherwise get 153,161 grants in one second.
With both, default options hold [60,000 opens per second](speed-before-0.5.0.md#farm-load).

## Where an open's 42 ms go

With `read_capabilities = "superset"`, the same load had a median of 8 to 11 ms and a p99 of 116 to 206 ms, so the commit is most of the median. We then changed one parameter at a time on a running cluster, for 16 s each.
The rows after the first also tolerate a queueing delay of 100 ms before pacing. Ranges over the 16 leaders:

| | Commands per second | Commit, ms | Open's median, ms | Server, % of a core |
|---|---:|---:|---:|---:|
| Unchanged | 74-460 | 10-35 | 44 | 298 |
| Only the later pacing | 68-432 | 11-42 | 47 | 293 |
| No inline dispatch | 86-442 | 10-28 | 42 | 271-292 |
| No sync of the log, as a bound | 196-907 | 5-17 | 27 | 280 |
| No longer wait for a batch after slow commits | 172-469 | 11-29 | 43 | 296 |
| A wait of one commit, up to 12 ms | 59-115 | 8-31 | 35-39 | 268 |

Fewer, larger commands won, so a shard with 1,000 sessions now waits about half a commit. The next run had medians of 41 and 47 ms on other machines, so that smaller step has no confirmed gain.
The p99 varied from 224 to 814 ms between periods of 5 s, with no relation to the row. The slowest workers were at 100% of their core, and each is 1% of the samples. Applying a lookup takes about 55 µs on every replica there.

A worker's profile is flat and mostly cache misses: no function of capfs has more than 1% of the machine. It handles about 3,500 packets per second, of which we compute 1,800 for its opens and 720 for renewals.
Keepalives on idle connections to peers now start after 60 s instead of 10 s. Sending a renewal early, with a request, was not built: it saves packets only where a server leads a single shard.

## Wrong guesses

- Directories went to random shards, and 32 of them gave one shard twice the files of another. A client now uses the shards in rotation. The runs above
  still used the uneven set.
- We expected the shard's loop to saturate first, as it does on one machine. It used a quarter of a core.
