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

**The required version after an election.** A shard's leader first kept it in memory. A client that had lost all its sessions and could not
reach the root shard could then write to two replaced members that were cut off from it too. The version is now a step of the log, and
`RequireClusterMap` is answered only once it is applied. That costs one entry for each shard and map version that a repair asks for.
`RequiredMapTest` covers the election, and detects `forget-required-map.patch`.

Refusing a commit of chunks from an older map was considered, and not built. Such commits are legal until the shard has answered that no session
has any. After that none can arrive: a session gets its first grant after a renewal, which names the version, and cannot commit another session's chunks.
