# KB70: `fsck` called intact chunks missing, and named no file

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** After a restore, all chunks of an unchanged file were "missing", and the manual says to remove such files. For chunks that were
really missing, no command told the file.

**Cause:** `fsck` asked only the members of the restored copyset, while former members still had the chunks. The index of live chunks has no inode.

**Fix:** It asks the members, then every server, and then the members again, because a former member deletes a chunk only after it has sent it. If a
server outside the copyset does not answer, the chunk is "unavailable", not "missing". It then scans the extents of the affected shards, and prints
each file's inode and paths. That scan replaces the garbage query, since it omits chunks that no file references any longer.

**Rejected:** Failing while any server is silent: a dead server cannot be drained while chunks are lost, and the operator needs the report to end
that.

**Cost:** One scan of the extents and one of the entries, only if a chunk is missing.

**Test:** `fsck_reports_moved_chunks_as_missing_after_restore.py`, `fsck_names_no_file_for_missing_chunk.py`, and
`FileSystemCheckTest.FindsAMissingChunk`.
