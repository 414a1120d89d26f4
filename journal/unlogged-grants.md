# A cold open needs no commit

## Problem

`benchmarks/metadata_scale.py CAPFS 16,500,20000` needed 17.7 server cores and 62,000 log writes per second in 0.4.0, at a p99 of 69 ms. The targets are 5 cores, 10 ms and 4.5 client cores.
A shard got about 1,250 lookups per second, so one command held fewer than two, and cost five log writes and eight messages.

In the servers' profile, applying had 20% and `LogStore::write` 1.7%, on a tmpfs. The kernel had 45%, mostly for sending and for wake-ups.

There were [two modes](read-capabilities.md), `logged` and `superset`. **5692070 is the last commit with both.**

## Options

| Option | Verdict |
|---|---|
| `logged`, with one log writer for each server and one batch of messages for each other server | Not built. The writes are 2% of the profile, and a shared log changes the disk format, the restart rule and the removal of a replica. Batches would save most messages, but five replicas still apply each lookup, 2.7 cores, and each open waits for a sync |
| `superset` as it was | Measured below. A scope lasted as long as its session. So every removal cost one more commit, and after a failover the first change to each file revoked from every session that had ever used its directory, and waited for the dead ones |
| A provisional grant that expires unless it is confirmed | Not built. The kernel's caches cannot expire that early while the daemon is paused, and a pin cannot expire at all |
| `kList` implies the bits on all files, and a write revokes `kList` | Not built. A dead worker would delay writes to files that it never opened, without any failover |
| **`kList` is the scope, and clients declare their grants in the stream** | The only mode now. [The protocol](../docs/protocol/lookups.md#unlogged-grants) has the rules |

The client declares, and not the leader, because only the client knows the grants of a dead leader, and its stream already orders them before the end of `kList`. No recovery phase is needed.
A create, removal or rename revokes `kList` anyway, so it waits for no session for which it did not wait before.

What remains worse than `logged`: the first change to a file costs one more commit while another session has `kList` on its directory. If that session died with the leader, the change waits for its lease.
`UnloggedGrantTest.SessionThatDiesWithTheLeaderIsTreatedAsAHolder` shows it. No exact rule avoids that without a commit for each grant.

## Measurements

Five replicas on one 32-core virtual machine, state on a tmpfs, at load averages of 70 to 350 from other work. 100 clients at 4,000 opens per second; the runs with 16 shards alternated.

| 16 shards, three runs | Server cores | Log writes per second | Client cores | p99, ms |
|---|---|---|---|---|
| `logged` | 6.2, 6.1, 4.9 | 18,800, 19,700, 17,700 | 2.2, 2.1, 1.6 | 15, 2.7, 170 |
| `superset` | 1.7, 1.8, 1.8 | 790, 790, 790 | 2.2, 2.2, 2.3 | 8.7, 5.8, 6.0 |
| Now; the first two runs before declarations shared a message | 1.6, 1.8, 1.8 | 260, 250, 290 | 2.2, 2.4, 2.2 | 61, 6.4, 26 |

| Server cores, one run | 1 shard | 16 | 54 |
|---|---|---|---|
| `logged` | 2.4 | 4.9 | 8.1 |
| Now | 0.83 | 1.8 | 2.8 |

The p99 follows the machine's load and not the mode, so it shows nothing. At 500 clients and 20,000 opens per second, the clients lacked CPU time in most runs of all three modes, and leases lapsed.

| At 20,000 opens per second, the runs that kept the rate | Server cores | Log writes per second | Client cores | p99, ms |
|---|---|---|---|---|
| `logged` | 13.3 | 55,600 | 6.3 | 660 |
| `superset` | 5.2, 4.3 | 3,960, 4,760 | 10.1, 3.8 | 86, 7,100 |
| Now | 3.8, 3.9 | 390, 320 | 4.5, 4.9 | 4,200, 3,400 |

Starved clients send larger batches, which lowers both CPU figures. **So none of the three targets is shown.** The first `superset` run, whose clients kept up, suggests about 5 server cores and 10 client cores on an idle machine.

## The pacing oscillated more

`OverloadedFailoverTest` failed in all four cases: the dead holder's file was removed after 11.1 to 11.4 s, against a bound of 11 s. Replies now come at once and one for each message, so unpaced clients fill the queues sooner.
The average delay fell from 524 to 79 ms in 1.5 s, the send interval ended, and the next burst followed. Each row has six seeds, with a crash and with a power loss.

| Change | Failover, s; bound 2 | Removal, s; bound 11 |
|---|---|---|
| A declaration shares the next message, and its acceptance causes none | 1.1 to 3.7 | 10.2 to 11.4 |
| And the average falls by 1/16 instead of 1/8 | 1.1 to 3.0 | 10.1 to 11.2 |
| By 1/24 | 1.0 to 3.0 | 10.1 to 10.9 |
| By 1/16, and rises by 1/2 instead of 1/4 | 1.2 to 1.5 | 10.1 to 10.6 |
| **The same, but only above 50 ms** | 1.1 to 1.6 | 10.0 to 10.5 |

The first guess was that the unpaced declarations were the whole cause. The last row keeps one slow confirmation of up to 200 ms from pacing an idle cluster for longer than before.

## Releases

The benchmark ends before a client's table of 50,000 inodes is full. A full one released its excess every 500 ms, which at 40 opens per second and 16 shards is, by computation, a log entry for every two opens.
It now releases a 64th of the table at once. This was not measured. A client at its limit of memory still releases in small steps.

## Roofline, and what stands in the way

A lookup needs one read and one write of a socket and two records: about 30 µs, or 0.6 cores at 20,000 per second. The `superset` profile, whose path is today's, had 260 µs:

| Share of the servers | |
|---|---|
| 18% | `sendto`, which on loopback includes the receiver's TCP and its wake-up |
| 17% | The lookup, of which RocksDB has 7% |
| 15% | `epoll_wait` and `recvfrom`. Each message wakes a thread |
| 3% | Raft's messages, without their reception |
| The rest | Flat. The largest function is the search for the connection in a `std::map`, at 2.7% |

- **The cost still grows with the shards,** by 0.03 to 0.06 cores each with 100 clients. Each has its own heartbeats, its timer of 25 ms on five replicas, and a renewal from each client every 2 s. This attribution has no profile. The next step is one heartbeat and one renewal for each pair of processes.
- **The clients' cost is unchanged,** at about 500 µs for an open and three failed lookups. Nothing was tried. 30% is in the kernel, mostly wake-ups: the load generator has a thread for each client, and a timer for each of the four operations. No function of capfs has 2%.
- Lookups in a directory without `kList`, and those that ask for siblings, are still logged, as are all changes. They would gain from the batches between servers.

## Checks

Spin finds no violation in 3.6 million states, with two requests of the reader; three did not finish in 100 s. Ordinary seeds declare a grant in one run of four, so seeds 200,001 to 300,000 add cold lookups.

A review found that a file kept its `scope_id` after it had lost its name there. A subtree worker with `kList` could then have declared a pin on a file that had left its subtree.
