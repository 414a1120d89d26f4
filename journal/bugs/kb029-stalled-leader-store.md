# KB29: a leader whose disk stalled blocked its shard for 30 s

**Found by** reading, when the store [moved off the event loop](../store-off-the-loop.md). A script with a delayed table read then showed it.

**Cause.** The leader could not tell its own slow disk from a load that stalls every replica, so it waited 30 s before it stepped down.

**Fix.** After 2 s the leader sends the keys for which it waits to the other voters. One that applies its committed commands and reads those keys within 0.5 s becomes the leader.

**Rejected.** A shorter timeout causes elections when all disks are slow. Comparing the applied indices shows nothing while the leader is stalled in a lookup, which is not logged.

**Cost.** The former leader declines the leadership for 10 minutes, so the leaders stay unbalanced for that long.

**Limits.** A disk that serves each access in under 2 s is not replaced. A command that takes long on every replica, such as the deletion of a huge file, still delays its shard.

**Tests.** `stalled_leader_disk_blocks_shard.py`, `StoreStallTest.EachStalledLeaderIsReplacedByAHealthyReplicaWithinALease`. `StalledHandoffTest.*` shows that a stall of all disks causes no election.
