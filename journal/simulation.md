# A checker with a witness, and a kernel that forgets nothing early

## Problem

The promises must hold for 100,000 seeds of whole clusters under faults. That needs an oracle that is strict enough to see
one stale byte, and that costs far less than the 0.1 CPU-seconds that a seed may take.

## Choices

Only the chosen designs were built. The reasons against the others are arguments, not measurements.

- **No general linearizability search.** Up to 15 operations wait on one file during an outage, and a lost write adds a
  choice per byte. Instead a write takes effect when it returns, as `Client` specifies, so only truncations and reads are
  intervals. A read is split at the boundaries of the overlapping writes, and each part must equal one permitted source.
  The content checker took 0.4% of a profile of 80 seeds, and no function took more than 4%.
- **The log is the witness for names.** The result of a rename does not say which inode moved, so a black-box register per name
  would have unknown values. An observer applies each committed command to its own `FileState`, and records each change of an entry.
  The checker then matches changes with operations one to one. File bytes are not taken from the log: it only says when a
  loss and a recovery happened.
- **Bits are compared with the log, not between clients.** "Every usable bit is held in the log" and the log's own table
  invariants imply that no two clients conflict. The first can only become false when the log takes a step of that session or
  the client gains a bit, so it is tested after each such step and periodically, not after each of 66,000 events per seed.
- **The kernel model keeps everything as long as the contract allows**, and counts as a user of bits. So a missing
  invalidation fails at the grant, without a lucky read.
- **Each seed omits some kinds of operations and faults.** With all faults at once, nearly every error has an excuse, and
  truncation and `recover` undo the states that are interesting.

## Bugs found

| # | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | Zeros or older bytes in place of a mapped store; 6 of the first 200 seeds | Page write-back through a handle with an earlier loss was refused, and the next commit removed the intent | Write-back depends on the held bits, not on the handle |
| 2 | Eviction, with lost writes, after a mere metadata outage | The call timeout had grown to 4 s, and the client waited for silent replicas in turn while the new leader's lease ran | Renewals are hedged to all replicas, and their timeout is at most half a lease |
| 3 | A writer's kernel kept the attributes of writes that were lost to full servers. Reading the code showed that it also kept their pages across its own `recover` | A downgrade keeps `kCache` | The loss invalidates the attributes, and `recover` releases the bits first |
| 4 | `EIO` for a chunk that still had a copy; 2 seeds in about 10,000 | Both members with the chunk were replaced by spares that had not been filled | A member is replaced only while another is reconciled without lost chunks |
| 5 | `ENOSPC` for 15 s after space had returned | A lost attempt stayed pending, so a write that had been refused never ended and never tried again | A refusal ends the write despite pending attempts |
| 6 | An upload stalled for more than 60 s after a reboot of the data servers; 1 seed in 6,000 | Refusals used up the ten attempts while the first was lost on a half-open connection | Attempts continue once a second while one is pending |
| 7 | As bug 4, after its fix | A member was replaced while the only other complete one had lost its disk, which the leader did not know yet | Readers also ask a replaced server, and wait for it, until its spare is backfilled |
| 8 | `stat` of an incomplete file gave the rolled-back size without its unreadable last byte; 4 seeds in 100,000 | A glimpse was answered while a truncation was unanswered, so the old size was combined with the new incomplete ranges | Such an answer carries no size |

The first fix of bug 2 asked all replicas only after a whole round had failed. One seed in about 10,000 still lost a lease of 1 s
in that first round.

The first run of seeds 1 to 100,000, on commit 43d34d5 with 16 machines of 8 cores, took 126 s and 13,436 CPU-seconds. Nine seeds failed:
four from bug 8, and five from a wrong rule of the checker.

On 9a7d5b6 all 100,000 passed with one shard. With three shards, seed 22760 returned a listing that never existed. A client's cross-shard
rename had taken effect but was unanswered, its later create in the same directory was answered, and the cached listing had only the second
change. Lookups already bypassed the cache during an unanswered change; listings now do too.

That fix changed every run, and the next pass, on aac3c1a, failed seeds 37546 and 90383 with one shard: no progress for 60 s. A chunk write had one attempt
pending that was lost on a half-open connection, and it had excluded every other target after a transient refusal. This is bug 6 again, whose fix
had lifted only the limit on attempts. Letting only the refusing primaries be tried again fixed the first seed and not the second. All of a write's
exclusions now expire after 3 s, and a write without a target refreshes its map.

## Wrong guesses in the checker

- Any later successful `fsync` counted as proof that a write was committed. It also succeeds after a truncation has cleared the loss.
- A write was lost as a whole. Full servers lose it segment by segment, and page by page where a mapped page was
  written back over it (5 seeds in 100,000).
- A client's `stat` and listing had to show its own change as soon as the log did. They need to only once that call returns or,
  if its outcome is unknown, the session ends.
- Every session that ended needed a fault. A late copy of an open request makes a session that nobody uses.
- Every successful rename passed as "one link over another", which changes nothing, because the destination names the inode
  afterwards. A planted violation showed it.

## Can it fail?

Each safeguard was removed in turn. Seeds 1 to 20 ran first, then 21 to 100, then 101 to 300.

| Removed | Failing seeds | First report |
|---|---|---|
| Waiting for the acknowledgement of a revoke | 20 of 1 to 20 | table invariant |
| The capability for a read and its fill | 20 of 1 to 20 | the kernel uses bits that the log does not hold |
| The kernel invalidation for a revoke | 20 of 1 to 20 | the same |
| The kernel invalidation at the end of a lease | 20 of 1 to 20 | the same |
| The watchdog's margin (110% of the lease) | 3 of 1 to 20 | the same |
| The client's margin (110% of the lease) | 5 of 1 to 20 | the daemon uses bits that the log does not hold |
| The write intent | 4 of 1 to 20 | zeros |
| Turning an intent into incomplete ranges | 6 of 1 to 20 | zeros, wrong size |
| Dropping dirty data when a session ends | 2 of 1 to 20 | unexplained errors |
| The sync of the Raft log | 3 of 1 to 20 | no progress |
| The flush in `fsync` | 6 of 21 to 100 | wrong size |
| The sync of a chunk | 5 of 21 to 100 | unexplained read error |
| Discarding a late fill | 1 of 21 to 100 | zeros |
| Hedged renewals | 1 of 101 to 300 | unexplained end of a session |
| The restart rule | none of 1 to 300; then 1 of 1 to 20 | replicas apply different commands |

Independent faults did not expose the restart rule: an old disk does harm only between two particular partitions. One fault
now arranges all three.

## Locks, holes and extended attributes

These joined the workload later. Within 600 seeds, the new size check found one fault in the product: `fallocate` committed nothing if buffered
writes already reached the requested size, so an eviction took back an extension that had returned
(`SparseFileTest.AllocatedSizeSurvivesTheLossOfALongerWrite`).

Each new rule has a planted violation in `CheckerTest`. Two faults were also planted in the client, in one build, for seeds 1 to 600. A
descriptor that ignores the loss of its lock was reported in 22 seeds. A hole that stays out of the client's own extent map was reported as that
hole's old bytes in 42.

## Runs of many seeds

| Command | Commit | Machines | Time | Result |
|---|---|---|---|---|
| `--seeds A..B --jobs 8`, covering 1 to 100,000 | 91e62ed | 20 with 8 cores | 111 s; 14,213 CPU-seconds | All passed |
| The same with `--shards 3` | 91e62ed | 20 with 8 cores | 134 s; 16,285 CPU-seconds | All passed |
| `--seeds 503001..505000 --jobs 10`, with ASan (without `detect_stack_use_after_return`) and UBSan | 0d79313 | 1 with 32 shared cores | 346 s; 3,399 CPU-seconds | All passed |

The release check of 0.5.0 first ran seeds 2,000,001 to 2,010,000 at 97ef87c. With one shard, two failed ([KB535](bugs/kb535-hole-removes-part-of-a-write.md) and [KB540](bugs/kb540-readers-skip-replaced-spare.md));
with three shards, and with `--reconfigure`, all passed. With the first fix, 600 seeds of each of the five special ranges passed. [The manual](../docs/testing.md#results) has the run after both.
