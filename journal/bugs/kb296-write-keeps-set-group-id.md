# KB296: a non-member's write keeps the set-group-ID bit

**Found by:** An independent test, run by a model.

**Symptom:** A file with mode 2666 kept that mode after a write by a user outside its group. A local file system leaves 0666.

**Cause:** The daemon cleared the bit only if the group could execute the file.

**Fix:** `CallerRights::clear_privileges` also clears it for a writer outside the group. The shard does that for a new request field, so an old log replays to the same state.

**Cost:** A write to such a file reads the caller's groups, unless its primary group matches. A hidden member of a supplementary group clears the bit too.

**Test:** `write_by_non_member_keeps_set_group_id.py`.

A truncation, `fallocate` and `chown` kept the bit too. They now share `CallerRights::plan_privilege_clearing` with the write (`change_keeps_set_id_bits.py`); see [KB88](kb088-write-reverts-chmod.md).
