# Forming and repairing a shard's group

## Problem

No operator says "this is the first start". A server with an empty disk must join the existing group,
and a new cluster must form exactly one, whatever crashes in between.

## Options

These were compared by reasoning; only the last was built.

| Option | Failure |
|---|---|
| Form when a majority is empty | Two replaced disks of three create a new file system beside the old one |
| Server 0 starts alone and adds the others | If it loses its disk early, nobody can tell that from a first start without asking all servers anyway |
| An empty replica adopts the incarnation of the first Raft message | A delayed message from a server 0 that has since lost its disk splits the servers between two groups |
| Empty replicas probe; server 0 forms after two rounds in which all are empty | Chosen |

One round is not enough, because its responses describe different instants. The second round also
makes its receivers discard probes in progress; without that rule,
`DelayedResponseOfALostGroupIsDiscarded` fails. Every initial member can write the first log entry,
so the group also survives the loss of server 0's disk right after another server has adopted it.

## Damaged state

Deleting damaged state is safe only if a majority is intact, which the replica cannot know. It renames
the directory, and removes it once the group has made the new identity a voter. With fewer than three
servers nobody could admit that identity, so the replica refuses to start.

## Storage errors

Exiting on a failed log write would stop every shard of the process and need a supervisor. The replica
instead discards its Raft node and opens its state again, by the code path of a start.

That exposed a bug, at seed 7 of the random fault test. After a failed sync, the last log record stayed
readable from the page cache although it would never reach the disk. The reopened log accepted it and
appended more, and the next power loss left a hole in the middle. Opening the log now writes its last
record again.

## Measurements

In the simulator, from the leader's power loss to the next acknowledged command took 601 ms at the
median and 850 ms at most, over 100 seeds.

Three replicas in one process, with TLS on loopback, RocksDB and one shared disk, on a 32-core virtual
machine with a load average near 50. Each command is 128 bytes and makes one put with a random key.

| Commands in flight | Commands per second | p50, ms | p99, ms |
|---|---|---|---|
| 1 | 492, 403, 200 | 1.14, 1.29, 2.33 | 9.0, 13.2, 39.9 |
| 1,024 | 36,864, 37,888, 39,168 | 27.3, 26.4, 25.3 | 48.8, 45.7, 45.2 |

A bare append and sync took 0.39 ms at the median. The largest item in a profile of a repeated run is the
insertion into RocksDB's skip list. An empty replica became a voter 1.3 s after its start, in a group
with 460,000 entries.
