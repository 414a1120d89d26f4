# KB170: an old disk counted as a source of uncommitted chunks

Found by a review of the fix of KB166, by a model. A chunk was written while one member was down, and was not yet committed. One of
its two servers returned with an old copy of its disk, and the other stayed down for 30 s. That one was replaced, `fsync` succeeded,
and `status` was healthy. An independent test, run by a model, showed the same with an emptied disk whose server restarted again.

**Cause.** Nothing tells an old disk from a current one, and the shards list only committed chunks. The fixes of KB59 and KB166
guessed from a quorum of the members that had returned.

**Fix.** The guess is gone, with the leader's record of disks and the flag for a new disk. A member that cannot list a complete
member, or every server, waits until each session has committed or dropped the chunks that it sent under older maps. The shards'
lists are then exhaustive. Renewals carry the oldest such map version, and the version that the shard requires.

**Cost.** If no member of a copyset has stayed up and one is down, as after a power loss, the others count as replicas only after a
few renewals and the clients' write-back delay, or one lease for a dead client. A client that cannot commit delays the replacement
by up to an hour.

**Tests.** `old_disk_counts_as_source.py`, `restarted_empty_disk_counts_as_source.py`, `UncommittedChunkTest`, `UncommittedCopyTest`.
The case of `UncommittedChunkTest` with a member that stays down expected a replacement while the chunk was uncommitted. The servers
cannot tell that from this bug, so it now expects the replacement after the commit.

**Failed attempts.** Counting no restarted member as a source, without the renewals, delays every replacement after a power loss by an
hour. The first version also waited for the clients if a replaced server was up, which `RandomFaultTest` found. That server is now listed.

An independent test, run by a model, then found a cycle. On full servers after a power loss, the repair waited for a commit, the commit for space,
and added servers for the repair. They now get their own copysets at once in that state, which takes three of them. And a flush without space
commits its uploaded segments if a repair waits for them. `added_servers_give_no_space_after_power_loss.py` shows it. A segment that needs a compaction
or another upload still holds the repair up.

**Limit.** A shard's leader keeps the required version in memory. After an election, a client that has lost all its sessions and cannot
reach the root shard could still write to two replaced members that are cut off from it too, for the 30 minutes of KB156. They send the
chunk to the members when they return. This was read, not run.
