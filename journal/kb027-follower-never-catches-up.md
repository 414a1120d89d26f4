# KB27: a follower never catches up if the log outgrows its retention during each snapshot transfer

**Found by** reading, when [Raft](own-raft.md) was written.

**Symptom.** With scaled limits, a follower whose link is five times as fast as the log had not caught up after 20 times the duration of a transfer.

**Cause.** The leader keeps at most 512 MiB of log for a follower, in memory. Beyond that it abandons the transfer and starts again with its newest snapshot.

**Fix.** None; no attempt was made. Refusing commands would let one slow follower stall its shard, and a longer retention has no memory bound.
The best option seems to be to finish the transfer, and to let the follower reuse its unchanged tables in the next one, so that the transfers shrink.

**Test.** `SnapshotTest.FollowerCatchesUpWhileTheLogOutgrowsItsRetention`, an expected failure. `SnapshotTest.FollowerCatchesUpWhileTheLogGrowsSlowly` is its control.
