# Quotas

**Problem.** One job could fill the data servers and stop all writes. `capfs usage` scans the tree, so nothing could react in time.

## Which inodes count

| Option | Verdict |
|---|---|
| A project ID, set only on an empty directory, with `EXDEV` for every rename across the border, as in XFS | Rejected. Operators add a quota after the incident, and jobs publish by rename from a staging directory |
| Recursive totals in each directory | Rejected. Ancestors are on other shards, so every commit would cost messages, also without quotas |
| One ID for each inode, and a parent pointer between quotas | Rejected. Every client and shard would need the hierarchy. A list of IDs makes nesting free |
| The command walks the tree | Rejected. A killed command leaves a wrong count, and a rename of a directory needs the same walk |
| **A list of quota IDs in each inode, and a logged flag on directories whose children are behind** | Chosen. One mechanism serves `set`, its removal, renames of trees and the trash |

A scan takes no lock and revokes nothing. Using the rename transaction for each child would have cost seven log entries and a flush for each.
Instead, a message names its parent and version, and `moved_parent_id`, which exists for subtree certificates, shows whether a file has left.
Without the restart of a scan after a stale transaction, `QuotaTest.UsageIsExactAfterConcurrentMovesAndCrashes` fails in round 23 of 300.

Hard links across a border give `EXDEV`. Charging both sides was rejected: an unlink cannot tell which links remain, so "link into place, then unlink" would leave a charge that no user can remove.

## Enforcement

The first design only put the exhausted quotas into renewals. That has two faults: a removal takes effect seconds later, and a writer overshoots by 5 s of write-back delay plus 2 s, which is gigabytes.
So a client keeps an allowance, and a renewal only makes it ask. `dd` with 1 MiB blocks under a limit of 100 MB stops at 100,663,296 bytes.

Wrong guess: that replies refresh a client's cached quota IDs soon enough. A client that only renames into a directory of another shard never gets that directory's attributes, and two scenario tests showed it.
A revoke for each scanned inode would flush every writer. Instead, a newly exhausted quota makes a client ask once for each inode that it uses.

## Figures

One machine at a load of 60 to 100, with 2 shards, 3 metadata servers, 3 data servers and 2 mounts on 3 cores. The tree has 1,000,000 files in 1,004 directories. One run each; every count was exact.

| Step | Result |
|---|---|
| `quota set` | 23.3 s |
| A symlink and its removal elsewhere: before; during the count | p50 4.1, p99 14 ms; p50 17, p99 42, at most 62 ms |
| `quota get` | 0.06 s |
| `mv` of 250,000 files out of the quota | 0.17 s, and 7 s until the usage had followed |
| `quota set /`, with the command and the root shard's leader killed after 6 s | Complete 21 s after the server's restart; `fsck` found no fault |

Without quotas, `state_benchmark DIR 200000 10 100000` took 41.8, 43.6 and 43.7 µs of CPU time for each create, commit and release before, and 36.7, 45.9 and 47.0 after, in alternating runs.
That is within the noise of this machine. Valgrind could not read the binary's debug information, so there is no instruction count. Records do not grow, and the only new message is one query for each `statfs`.
