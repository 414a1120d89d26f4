# KB27: a follower never catches up if the log outgrows its retention during each snapshot transfer

**Found by** reading, when [Raft](../own-raft.md) was written.

**Symptom.** With scaled limits, a follower whose link is five times as fast as the log had not caught up after 20 times the duration of a transfer.

**Cause.** The leader keeps at most 512 MiB of log for a follower, in memory. Beyond that it abandons the transfer and starts again with its newest snapshot.

**Fix.** From a follower's second consecutive transfer on, the leader also keeps one byte of log for each snapshot byte that the follower has received, until it has caught up.
So it catches up if it receives and installs a snapshot before the log has grown by that snapshot's size. A link that is slower than the log cannot follow it anyway.

Refusing commands would let one slow follower stall its shard. Reusing the follower's unchanged tables would need no memory, but a new protocol. Neither was built.

**Cost.** One wasted transfer. During the next one, the leader's memory can grow by the size of the snapshot.

**Tests.** `SnapshotTest.FollowerCatchesUpWhileTheLogOutgrowsItsRetention` and `SnapshotTest.RetentionForRepeatedTransferIsBoundedByItsProgress`, both with scaled limits.
