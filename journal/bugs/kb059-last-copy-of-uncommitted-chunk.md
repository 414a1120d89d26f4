# KB59: the last copies of an uncommitted chunk were replaced

Found by an independent test of the data servers, run by a model. `fsync` succeeded, `status` was healthy, and the file gave `EIO`
after the two crashed servers were removed.

**Cause.** A member that returned alone counted as complete if the shards listed no missing chunk, but they list only committed
chunks.

**Fix.** Each listing states what its server is known to have. A member is complete only if its sources intersect every write
quorum, or one of them is complete. Otherwise it reports `lacks_sources`, and no member is replaced.

**Cost.** If a majority of a copyset is down and the rest has restarted, the replacement waits for one of them, or for one hour
instead of 30 s.

**Tests.** `last_copy_of_uncommitted_chunk_is_dropped.py`, `UncommittedChunkTest`.

KB166 extended the rule to empty disks. It still failed for old disks, and in some runs of
`status_misses_uncommitted_chunk_on_dead_server.py`. The fix of KB170 replaces it, and removes the cost above.
