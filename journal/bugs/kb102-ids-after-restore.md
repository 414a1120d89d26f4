# KB102: IDs were used again after a restore

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** After an older and then a newer backup were restored, the chunks that were written in between were never collected. A shard that
was added after a restore repeated inode numbers.

**Cause:** The counters rose by the backup's age, so a newer backup gave lower IDs than an older one had. A data server compared its shards with the
present shard count, not with that of the restore.

**Fix:** The counters rise to a value that depends only on the time of the restore: units of 16 µs since 2020. The map records the shard count of the restore, and a data server that has seen more shards
refuses that restore for good.

**Failed attempt:** Microseconds since 1970 for sessions. The capability table packs a session ID with the bits, so no session could be opened.

**Cost:** Session IDs have 14 digits after a restore. A restore is refused from the year 2055 on, when half of the inode IDs would be skipped.

**Test:** `second_restore_never_collects_chunks.py`, `shard_added_after_restore_reuses_ids.py`.

**Found in the fix:** an independent test, run by a model, showed that one floor for all shards makes the low 32 bits of their inode numbers collide, which is KB84.
The inode counter now includes the shard's offset; `cpio_merges_files_after_restore.py` tests it.
