# Failed lookups are answered from a Bloom filter

## Problem

A build makes three failed lookups for each open. A client cached each absent name, but a new name needed the shard, so failed lookups were three of four requests, on servers that are limited by packets.

## Options

| Option | Memory for 100,000 names | Verdict |
|---|---|---|
| Fetch the listing | 19 MB, at the client's estimate of 192 bytes per name, and 98 pages | Used if the client has it anyway |
| The listing for a small directory, and a filter for a large one | | Not built: a second path, and 128 bytes of filter are smaller than one cached entry |
| An xor or ribbon filter | About 100 KB | Not built: the client could not insert its own creates |
| A Bloom filter, 10 bits per name | 125 KB | Built |

A filter in the grant of `kList` would need no query. But a grant is a replicated event, so every replica would scan the directory while it applies the log, also for the many directories in which no lookup fails.

The query follows the first miss, in the background. One miss should not cause the scan and transfer of a megabyte, so each miss buys 16 KiB, which takes about as long to send as a lookup takes to serve.
A filter need not have the client's exact version: a client that creates files continuously would never get one. It records the names that it adds during the query instead.

## Measurements

`farm_simulation --clients 150 --servers 3 --shards 3 --cost-factor 20 --rate 30 --burst-rate 900 --concurrency 8 --duration 15s`, one seed:

| | `--filter-bytes 0` | With filters |
|---|---:|---:|
| Opens per second in the burst, of 900 | 344 | 893 |
| Failed lookups without a message | 0.4% | 99.1% |

On [100 machines](speed-before-0.5.0.md#farm-load), 99.2% sent no message.

## What failed

- **Queries had no flow control.** When 150 simulated clients each fetched 32 filters, the queues caused elections and 108 lapsed leases.
- **One query at a time per shard** was expected to fix that, and gave 300. That is still 150 messages in each queue, and 500 ms of delay on both sides of a Raft round trip.
  A pause of eight times the last query's duration gave 0, but 9,000 with 3,000 clients. Keeping the session's [send interval](session-credits.md) did not help: 31 million packets instead of one million.
- **The queries were only half of the cause.** A trace showed leaders stepping down 0.9 s into the burst, before any pacing. A random delay of the queries, and no retries, left 19 and 67 lapses in the test's two phases instead of 109 and 185:
  the lookups alone built queues of 300 ms, and a follower's reply passes four of them. After each election all clients resent at once, which repeated it.
  A leader that receives many client messages now waits three election timeouts for a quorum, which gave no lapse. Waiting that long always was rejected: it delays the failover from a leader that receives nothing.
- **The benchmark showed 83%.** It looked up its absent names within a second of filling the directories, when they are contended and have no `kList`. It now waits for that second.

## The filter comes with the miss

The pauses between queries kept the shards stable, but 3,000 clients with 512 directories each began their load with few filters: 22% of the failed lookups were local.
The reply to the miss now carries the filter, which costs no message, and obeys the window. The leader scans a directory of up to 200 names on its loop for that. Without that scan,
the first filter of each directory still waited for a delayed query, and `NameFilterLoadTest` failed with a wait of 10 s.

| `capfs bench opens`, saturated machine | Failed lookups without a message |
|---|---:|
| Queries only, 560 clients | 23% |
| With the unlogged reply, 560 and 200 clients | 88 to 98% |
| Also ahead of a logged reply, 3,000 clients | 99.7 to 100% |

The second row lacked the directories that were still contended when the client got them: their first miss is logged, because it grants `kList`. An event must be the same on all replicas, so the filter precedes it in a message of its own.

## Safeguards

Of the simulator's seeds 1 to 150, 12 fail if a filter outlives its revoke, and 1 fails if the client omits its own names. The second fault needs a revoke of `kName` without one of `kList`, so it has directed tests too.
