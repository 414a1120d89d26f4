# KB617: more steps without a bound

**Narrowed. Found by** an independent test, run by a model.

| Symptom | Cause | Fix |
|---|---|---|
| One `fsync` of 40,000 one-byte writes, one in each segment, stopped its shard for 1.4 s and caused an election | A commit was limited and charged only by its bytes | The client closes a commit at 1,024 segments, and the leader counts them in its cost. A commit is atomic, so the shard cannot split it |
| A takeover with 16,000 locks on one file blocked its mount for 10 s | `LockTable::move_locks` and `FileLocks::list_owners` were quadratic, like the close of those files | One pass for each request; an index of the owners by open file |
| One unlock with thousands of shared waiters took seconds | See [KB615](kb615-lock-downgrades-stall-shard.md) | |

**Cost.** A flush takes one more commit for each 1,024 segments.

**Test.** `BoundedStepsTest.SyncOfScatteredWritesIsSplitIntoCommits`. `takeover_with_many_locks_blocks_mount.py` passed on an overloaded machine. It keeps its mark as a race, because its limit is 2 s of real time.

**Not attempted:**

- A takeover with 600,000 handles, and a `stat` of each of a file's 30,000 names, which are steps of the daemon.
- A shard still applies a larger commit, if a modified client sends one.
- Each publication wakes all subscribers of a shard, and those without a match add no pause.
- `move_locks` counts the records of both sessions toward the limit of 16,384.
- `capfs clone` copies holes in steps of 4 GiB.
