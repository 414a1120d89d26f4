# Our own Raft

## Problem

Every metadata shard needs a replicated log that runs inside the deterministic simulator, moves
snapshots of gigabytes, replaces a dead leader in about 1 s and survives a disk that is an old copy.

## Options

| Option | Finding |
|---|---|
| libraft 0.15.0, the only C or C++ library in Debian 12 | The dependency survey reproduced Figure 8 of the Raft paper on it: a term-4 leader committed a term-2 entry by counting replicas. No chunked snapshots, no ReadIndex, and term and vote are written synchronously. |
| NuRaft, braft, cowsql/raft | Not packaged in Debian 12. Not tried. |
| etcd with primary-backup shards | Cannot run in the simulator, and log reconciliation would still be ours. |
| Our own | Chosen. No library has the [restart rule](replica-restart.md), which changes voting and commit. |

The risk is to repeat libraft's bugs, so each of its nine later fixes is a test named for its commit
(`tests/raft/libraft_regression_test.cc`). Those tests are written from the one-line descriptions of
the fixes, not ported.

## Decisions

**The node withholds replies; the host has no ordering duty.** The alternative, a "send after this
write" list, puts Raft's safety into every host. Here a vote or acknowledgement appears in the output
only once it is durable. Heartbeat replies never wait for the disk.

**One write at a time, one record per write.** What arrives during a sync forms the next write, so
group commit needs no timer, and a batch is atomic with one checksum. A truncation lowers the index
that an outstanding write will confirm, which excludes the ABA race of asynchronous appends.

| 100-byte entries per batch | `LogStore` on ext4, entries/s | Three nodes on one thread, no disk, commits/s |
|---|---|---|
| 1 | 1,221; 1,026; 1,168 | 121,000; 259,000; 244,000 |
| 100 | 51,000; 77,000; 89,000 | 506,000; 552,000; 545,000 |
| 1,000 | 344,000; 574,000; 357,000 | not measured |

These come from a throwaway program on a 32-core virtual machine with a load average of 58, so they
are only indicative. The node figures include serializing and parsing every message. The sync
dominates, and nothing was tuned.

**Elections.** A tick is 25 ms, and the timeout is 20 to 36 ticks. The table covers 200 seeds with
three or five voters, and no network or disk delay.

| Variant | Ticks from a leader's death to the next, median / maximum | Syncs of 1 s on every disk |
|---|---|---|
| Chosen | 24 / 35 | one election in each of 50 seeds |
| Simultaneous pre-candidates both continue | 24 / 80 | test fails |
| The timer runs while the term and vote are written | 24 / 35 | test fails |

**The retained log is in memory.** Reading old entries back from disk would add a second asynchronous
path; it was not built. Commands are refused at 1 GiB after the last snapshot, and up to 512 MiB more
is kept for a follower that is catching up. If the log grows by more than that during one snapshot
transfer, the transfer starts again, so a follower that is too slow for the write rate never finishes.

**A leader does not remove itself.** It transfers leadership first, which leaves no state in which a
leader is outside its own membership.

## What went wrong

- Opening the log synced the last segment and considered it durable. After a failed sync, though, the
  last record is readable and no later sync stores it. The replica's fault test found the resulting
  hole; the log's own test had injected crashes but no sync errors. Opening now rewrites that record.
- A snapshot transfer was first abandoned after one election timeout of silence. It now waits 30 s.

## Do the tests detect faults?

Each safeguard was removed in turn. The random test ran 400 seeds in 8 shards.

| Fault | Detected by | Failing random shards |
|---|---|---|
| Commit of an earlier term by counting | `EntryOfEarlierTermIsNotCommittedByCounting_524f735` | 8 |
| Acknowledgement before the sync | `CommitWaitsForDurableMajority` and most others | 8 |
| Vote before the sync | `VoteIsSentOnlyWhenDurable` and most others | 8 |
| The leader counts its unsynced log | `LeaderCountsItselfOnlyAfterItsSync`, added because no named test did | 8 |
| Read without a quorum | `ReadIsNotConfirmedByRepliesThatPrecedeIt` | 2 |
| A write confirms entries that replaced its own | `WriteOfEarlierTermAcknowledgesNothingInNewTerm_35479fc` | 5 |
| No file sync; no directory sync | `FailureAtAnyOperationKeepsCompletedWritesAndIsAtomic` | not applicable |

Seeds 0 to 59,999 of the final random test pass, with 12,000 steps each. They contain 5.1 million
applied entries, 632,000 old disks, 12,000 empty disks, 180,000 crashes with a write outstanding,
408,000 membership changes and 72,000 snapshot installations.
