# KB68: `collection pause` kept deleting

**Found by:** independent tests of the operator's tools and of the data servers, run by a model.

**How it showed:** Chunks that were in the retention queue at the pause were deleted when their time ended, and so was the garbage of a shard that was
added during the pause. The restored files gave `EIO`.

**Cause:** The pause was a flag of the shards that existed then, and only affected their answers. The data servers' queues never learned of it.

**Fix:** A data server deletes garbage only under a lease of 2 s from the root shard, which refuses it during a pause. The command pauses that shard
first, and waits for the leases to end. Garbage that was withheld is found by a scan after the resume. The queue also stops during a restore, because
the new root shard has another incarnation.

**Rejected:** Waiting for each data server's confirmation cannot cover one that is cut off. Refusing `set-shards` during a pause would block it after
every restore.

**Cost:** `collection pause` takes 2.5 s. Each data server makes one linearizable query to shard 0 per second, and collects nothing while that shard
has no leader.

**Test:** `collection_pause_deletes_retained_chunks.py`, `collection_pause_misses_added_shards.py`, and
`BackupTest.PauseCoversRetainedGarbageAndLaterShards`.
