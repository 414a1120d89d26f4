# KB570: `expire --unit-depth` removed a tree with a buffered write

**Found by** two independent tests, run by models. A job appended to an old file, and `expire --older-than 10s --unit-depth 1` moved its tree to the trash. The job's `fsync` then succeeded there.

**Cause.** The scans read committed attributes, and the removal of a tree revokes nothing below its root.

**Fix.** `ReadInodes` names the inodes on which a session may have buffered writes or creates. `expire` revokes those, and reads them again. A writer that does not commit within 15 s keeps its tree.

| Option | Result |
|---|---|
| Count each holder of the write bits as a use | A client can keep them after its last write, so unused trees could stay. Not built |
| Ask the writer for the attributes, as `stat` does | The finder saw the old time 15 s after a store to a mapping. Not built |
| Revoke | Chosen. It covers mappings and batched creates |

**Cost.** One revoke for each such file, in trees that are otherwise expired, also with `--dry-run`.

**Tests.** `expire_removes_tree_with_buffered_write.py`, and `expire_unit_loses_concurrent_change.py` with `CASE=mapping`.
