# Making a metadata shard carry the farm

The target is 3,000 sessions per shard, and in the cluster 60,000 to 200,000 cold opens per second with three failed lookups each, 30 million
capabilities and 20 million files. Figures are from 32-core AMD EPYC virtual machines: an idle one, unless a load average is given.

## Roofline

A lookup reads four records and changes two holders. With the records in memory that is about 20 dependent cache misses, 2 to 3 µs. We reach
15 to 19 µs, and RocksDB's point reads had 30% of a profile taken before the last change. A holder needs 32 bytes in two indexes, and takes 37 to 39.

## Step 1: the state machine waited for memory

`state_benchmark DIR 1000000 3000 2000000`: Zipf lookups by 3,000 sessions, ending with 3.3 million holders. CPU time of the applying thread, one run
each, at load averages from 30 to 400, so differences below 15% mean nothing. Each row adds one change.

| Change | Lookup | Failed lookup | Evicted holder | Loop blocked by a snapshot | Bytes per holder |
|---|---|---|---|---|---|
| Before | 74.5 µs | 34.8 µs | 6.7 µs | 1,320 ms; 16,800 ms to load | 124 |
| B-trees for `std::map`, copied on write per session; a worker serializes and parses | 40.7 | 17.5 | 1.6 | 4.6 ms | 37 |
| Orphans in memory; a point read for the map of a small file | 42.7 | 19.7 | 1.3 | | |
| A direct-mapped cache of records in front of RocksDB | 30.5 | 13.8 | 1.2 | | |
| A separate index of writers, a hash table of sessions, serialized events | 20.1 | 7.5 | 1.6 | | |
| `MALLOC_CONF=thp:always`; not adopted | 17.6 | 7.4 | 1.0 | | |

First and last versions side by side on the idle machine, with 1.7 million holders, three runs each:

| | Lookup | Failed lookup | Evicted holder | Snapshot on the loop | Load |
|---|---|---|---|---|---|
| Before | 38.4, 40.0, 40.8 µs | 18.1, 17.7, 21.1 µs | 2.7, 2.4, 2.6 µs | 312, 298, 268 ms | 3.9, 3.7, 3.5 s on the loop |
| After | 14.5, 16.1, 19.0 µs | 7.3, 8.6, 8.0 µs | 0.8, 1.0, 0.9 µs | 3.6, 4.1, 4.0 ms | 0.44, 0.41, 0.40 s on a worker |

The first guess was that RocksDB's iterator for the first map page dominated. Replacing it gained nothing by itself; it only lets the record
cache serve that read. A create with its commit and release stayed at about 50 µs. Hash tables were rejected for the holders without a
measurement, because a rehash of millions of entries would block the loop.

## Step 2: lookups without a log entry

See [read-capabilities.md](read-capabilities.md).

## Step 3: an entry per request

At 7,500 opens per second nearly every open became a log entry of its own, and a follower spent 100 µs on an open that takes 15 µs to apply.
Commands that overlap are now spaced by a sixth of the mean commit time. Three servers on one disk, three alternating runs:

| | Follower CPU per open | Median open | p99 |
|---|---|---|---|
| No spacing | 125, 123, 99 µs | 3.1, 3.9, 3.9 ms | 13.8, 13.6, 7.3 ms |
| Spacing | 90, 99, 104 µs | 4.5, 3.8, 4.6 ms | 9.3, 13.6, 27.5 ms |

The gain is about 15% of a follower's CPU, for about 0.6 ms of median latency. That is less than expected, and the p99 is too noisy to tell.

## Step 4: a collapse at 9 million files

The first run of `scripts/benchmark-shards.sh capacity` slowed down at 9 million files and nearly stopped before 13 million. Clients logged 638,000 lapses
of a lease. The profile had 73% in `ReadFilterBlock`: the Bloom filter of a whole table has megabytes, the block cache had begun to evict them,
and each read loaded one again. There were two faults:

- Filters and indexes are now partitioned, so a miss costs one small block.
- The bound on the work in flight assumed 20 µs per step. At 1 ms per step it allowed seconds, during which no renewal was served. The bound now
  follows the measured speed. This second change was not measured by itself.

The same run afterwards, on one server with 16 shards and one replica, 48,000 sessions, state on tmpfs, and metadata only:

| Point | Time | Server memory | Disk |
|---|---|---|---|
| From a quarter of the files to all of them | | 1.6 to 2.4 GiB, rising and falling with the Raft logs | |
| 20.2 million inodes, extent maps for 40.0 TB | 354 s | 1,625 MiB | 9,045 MiB, or 470 bytes per file with its 2.8 extents |
| And 31 million capabilities | 48 s | 3,130 MiB, or at most 50 bytes each | 8,987 MiB |
| Opens at that size | 52,068 per second | 2,834 MiB | |

No lease lapsed. The disk figure includes the logs and the tables that only the last snapshot still holds.

## Failover and catch-up

`scripts/benchmark-shards.sh failover DIR 100000`, one run at a load average of 58: one shard on three servers, with 3,000 sessions that each open a
file once a second. It has the 1.9 million capabilities of one of 16 shards, but only 8% of its files: the run with all of them exceeded its time limit
while it created them.

| Event | Time |
|---|---|
| The leader is killed: the longest open | 0.73 s |
| It restarts with its disk, until it has caught up | 1.7 s |
| It restarts with an empty disk, and copies about 44 MiB | 2.5 s |

A failover does not read the store, so it should not depend on the file count. A catch-up from an empty disk must copy 565 MiB at full size, which was not measured.

## Ceilings

An open is one lookup and three failed ones. A create includes its commit and release. Closed loop, with shared connections.

| Shards, on as many cores of one server | Opens per second, three runs | Creates per second |
|---|---|---|
| 1 | 17,707, 19,311, 17,253 | 8,650, 9,375, 8,955 |
| 2 | 26,037, 32,286, 30,919 | 15,848, 16,140, 15,824 |
| 4 | 44,056, 38,145, 51,018 | 28,056, 23,138, 31,657 |
| 8 | 73,999, 68,722, 87,608 | 47,357, 45,063, 50,238 |

That is 3.6 to 5.1 times for opens and 4.8 to 5.6 times for creates, short of the required 6. The cause was not profiled. One suspect is that
a server on one core never wakes a thread on another, and another is that the virtual cores are hardware threads of fewer physical ones.

| One shard with three replicas, 300 sessions, one run | Per second |
|---|---|
| Opens | 20,988 |
| Creates in one directory | 4,743 |
| Lookups of one file | 58,677 |
| Writes of one file, each with a revoke | 1,450 |

Three replicas create half as fast as one. The likely reason is that a follower learns of a commit only with the next append, so it applies
after the leader and not beside it. Announcing a large commit before applying it is the next thing to try.

## Overload

With 3,000 sessions and 64 opens in progress each, one shard served 14,895 opens per second, against 17,086 with one each. The longest open took 26 s,
and no lease lapsed. The limits are in [the protocol](../docs/protocol/lookups.md#overload). Evictions were limited to 131,072 holders per second, and
closes not at all, so a restart of all clients could have put every holder into one command. Both now take one command of 4,096 holders per commit.

At first a full queue dropped every lookup. Sessions that were served sent their next one at once, while the others backed off to 4 s, so those starved,
and the shard idled once the served ones had finished. Each session may now have one lookup queued beyond the limit. With 3,000 sessions and 10,000
lookups of 100 siblings, the total fell from 27.5 to 1.6 s, and the longest lookup from 27.5 to 1.1 s (one run each, load average 36). The 26 s above
and the 48 s for the capabilities were measured before this change.

## Chunk collection

Any removal changed the garbage generation, and every data server then scanned all its chunks of that shard. With 120 million copies at 100,000 per
second, a pass would take 20 minutes and never stop. The shard now lists candidate ranges. In `CollectionTest.RemovalExaminesOnlyTheChunksOfThatFile`,
removing 2 of 100 files examines their 6 copies and no other.

## Not solved

- A namespace that exceeds the page cache makes the shard's operations wait for the disk, one read at a time. Raft and leases [no longer do](store-off-the-loop.md).
- Deleting a file, and ending one session, are single steps, whose time grows with the extents or the holders.
- No test has a saved state above 2 GiB, which would need over 300 million holders on one shard.
