# KB170: an old disk counts as a source of uncommitted chunks (open)

Found by a review of the fix of KB166, by a model. A chunk is written while one member is down, and is not yet committed. One of
its two servers returns with an old copy of its disk, and the other stays down for 30 s. That one is replaced, `fsync` succeeds,
and `status` is healthy. Reads fail until it returns, and the chunk is lost if it is removed.

**Cause.** Nothing tells an old disk from a current one: it has the same disk ID, and the shards list only committed chunks.

**Fix.** None yet. Counting no restarted member as a source closes it, but delays every replacement after a power loss by an hour,
which `HealingTest.ReadWaitsForTheMembersThatAreDownInsteadOfTheirSpares` forbids. A counter of each server's writes in the map,
or clients that list their uncommitted chunks, could close it.

**Cost.** None.

**Tests.** `old_disk_counts_as_source.py`, an expected failure.
