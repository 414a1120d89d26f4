# KB166: an empty disk counted as a source of uncommitted chunks

Found by an independent test of the fixes, run by a model. After a degraded write, one of its two servers lost its disk and the
other crashed. That one was replaced, `status` was healthy, and the file that was synced afterwards gave `EIO`.

**Cause.** The rule of KB59 counted every returning member as having its own writes.

**Fix.** A process that formatted its disk covers nothing until it has been complete. The leader overrides the resulting
`lacks_sources` only if a majority is active, and by its own record their disks
cover every writable epoch.

**Cost.** With a lost disk, a dead member and a third one that restarted and may have missed writes, the replacement waits for an
hour.

**Tests.** `empty_disk_counts_as_source.py`, `UncommittedChunkTest`.

**Failed attempt.** Without the override, `HealingTest.ReadWaitsForTheMembersThatAreDownInsteadOfTheirSpares` waited for that
hour. An old copy of a disk, or an empty one whose server restarts again before it is complete, still counted as a source.
The fix of KB170 replaces this one.
