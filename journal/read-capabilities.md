# Read capabilities: logged, or a logged superset

The choice below lasted until 5692070. [Unlogged grants](unlogged-grants.md) has its successor.

## Problem

Every lookup was a log entry: 240,000 per second at the farm's peak, applied by every replica, and each with a replication round trip and a synced
write in its latency. Three of four fail and grant nothing.

## Failed lookups

A client does not know in advance that a lookup will fail, so one message must serve both outcomes.

| Option | Result |
|---|---|
| A query first, and a stream request if the name exists | One more round trip for every open. Not built |
| A stream request that the leader answers early | The leader must retain the reply until it is acknowledged, and the log must skip its sequence. Not built |
| A request outside the stream, which may run twice | Chosen. It also gives the leader something that it can drop under overload |

No leader lease is needed: the client's `kList` already excludes a change, so a deposed leader's answer is right. Without that bit the leader
confirms its leadership, which costs a round trip but no write. [The protocol](../docs/protocol/lookups.md) has the rules.

That argument missed the client's own changes, which revoke nothing from it. A create that was accepted and then waited could run on a new
leader and be seen by another client, while the deposed leader still answered its creator with `ENOENT`. A review found it, not the simulator.
The lookup of a name with an unanswered change now goes through the stream.

## The superset

Both designs are in the code, behind `read_capabilities`. The difficulty is that the state machine must be deterministic, while the exact holders are
only in the leader's memory. Predicting at admission which inodes a request will touch fails, because names are resolved when it is applied. So a
conflicting request waits, as for a transaction's lock, until the leader has logged the holders. The existing waiters and revokes do the rest.

`capfs bench opens` and `farm` with 200 clients, 7,500 opens per second, no sibling prefetch, one shard on three servers that share a disk, on an
idle 32-core virtual machine. The runs alternated. Times are in ms.

| `opens`, three runs | Median open | p99 open | p99 failed lookup | Leader CPU per open | Follower CPU per open |
|---|---|---|---|---|---|
| Logged | 4.5, 3.8, 4.6 | 9.3, 13.6, 27.5 | 4.5, 6.2, 18.4 | 377, 375, 381 µs | 89 to 114 µs |
| Superset | 0.9, 1.0, 0.9 | 3.0, 4.0, 2.4 | 2.9, 4.0, 2.3 | 334, 334, 334 µs | 16 to 41 µs |

| `farm` with 200 creates per second, one run | Median, p99 open | Median, p99 create | Median, p99 remove | Follower CPU per open |
|---|---|---|---|---|
| Logged | 2.5, 5.4 | 10.4, 20.2 | 2.7, 4.6 | 116 µs |
| Superset | 1.3, 41.4 | 15.7, 165.7 | 6.0, 14.8 | 100 µs |

The superset's p99 in the second table was not explained, and may be one stall. The leader's CPU hardly differs, because it has the same messages in
both modes, and they cost more than the lookups.

| In the simulator, a client dies together with the leader. Another removes a file that the dead one never opened | Delay |
|---|---|
| Logged | 0.48 s |
| Superset | 10.5 s |

## Choice

Logged is the default. The superset makes a cold open about four times faster, but a new leader cannot tell a dead worker's possible holds from its
real ones. When 5% of the workers lose power with a leader, changes to files in any directory that one of them had visited wait for a lease, and the
requirement is 2 s. A finer superset would not help, because 150 dead workers have visited every popular directory. Letting live clients reclaim their
holds would end the needless revokes, but not the wait for the dead. Sibling grants meanwhile give one log entry per directory, with exact holders.

The price is that the default's p99 includes a synced write. On the shared disk above it exceeded 10 ms in two runs of three.
