# KB54: some appends to a shared log are only buffered

**Found by:** An independent test of the client's data path, run by a model.

**Symptom:** An appender that was killed after the write that exceeded 32 KiB of inline data left an incomplete log.

**Cause:** The shard grants the exclusive bits when a segment has no room. The client then buffered that write and all later ones.

**Fix:** The client compacts the segment, which changes no byte and needs no intent, gives the bits up, and sends the write to the shard again. A flush before the return would have been simpler, but a death during it leaves the log incomplete.
A write that the shard cannot execute, such as one above 4 KiB, is flushed before it returns while the file is mixed.

**Cost:** The write that compacts waits for the data servers, and so does a large write to a mixed file. In one run of `capfs bench log` each, a single unpaced appender with two followers wrote 950 instead of 2,882 records per second, because it no longer buffers; three appenders wrote 1,530 instead of 1,270.

**Tests:** `mixed_state_append_is_not_saved.py`, `MixedStateTest.AppendBeyond*`, `DeathDuringCompaction*`, `large_append_to_mixed_log_is_not_saved.py`.

**Second fix:** On full data servers such a write stayed buffered (KB174). Its upload and a needed compaction now precede its effect, so it fails with
`ENOSPC` and appends nothing. If the servers fill up between that and the commit, it waits for space.
`large_append_on_full_servers_is_not_saved.py` and `MixedStateTest.*FullServers*` show it. Undoing a buffered write was rejected, because `stat` may have seen its size.

An independent test, run by a model, found two gaps in its first version. Only the first segment of a write was prepared, so one across a boundary
waited for space under the kernel's inode lock. And a write whose compaction could not read its source gave `EIO` and appeared later. Each segment is now
prepared, and that error precedes the effect. `write_across_segments_blocks_removal.py` and `failed_append_on_damaged_chunk_takes_effect.py` show them.

**Remains:** a death during the commit of such a write, before it has returned, makes the file incomplete.

**Failed attempts:** with that flush inside `Client::write`, 2 of 60 simulator seeds failed, because a write must take effect when it returns; it is now in the FUSE layer. And the first release of the bits waited for the inode lock, which the writing call itself holds, until the mixed state had expired.
