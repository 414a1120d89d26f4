# KB566: a `mkdir` during its tree's move never gets the retention

An independent test, run by a model, created directories while their trees were moved below a retention. In 17 of them, `rm` was still final 10 s later.
A cross-shard `mkdir` was planned with the parent's old policy, and added its entry behind the scan. The repair for that race compared only the version of the quotas.

Each transaction that names a directory now carries the parent's retention as planned. If that has risen since, the parent's scan starts again. A rename within a parent that is being scanned inherits at once.
Raising the quota version instead would have rewritten the inode of each file. The pending retention of [KB481](kb481-moved-tree-lacks-retention.md) outlasts such a transaction, so no removal falls into the gap.

`tests/reproductions/mkdir_during_move_never_gets_retention.py` shows it, and `TrashTest.DirectoryThatIsCreatedDuringAMoveInheritsTheRetention` sweeps the timing.
