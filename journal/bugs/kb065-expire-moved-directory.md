# KB65: `expire` removed files that had left PATH

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `mv /artifacts/build-N /releases/` during `capfs expire /artifacts`: 312 of 312 synced files under `/releases` were removed.

**Cause:** The scan queues directories by inode ID, and the removal checked only the file's own version, which the rename of an ancestor does not
change.

**Fix:** `RemoveOperation.required_path`. The plan resolves that path and requires the parent to be below it. On one shard that is atomic. In a
transaction no lock keeps the ancestors in place, so the coordinator freezes the entry and reads them once more before it decides. A client that looks
after a later move waits, and then finds the file gone. `usage` still counts a moved directory under its old path; it is documented as not atomic and
changes nothing.

**Rejected:** A check in the command before each batch only narrows the window. Locks on the ancestors' entries would serialize all removals and
revoke the root's listing from every worker. The move lock does not cover a rename within one parent. Name capabilities on the ancestors deadlock when
the rename waits for the revoke while the removal queues behind the rename.

**Cost:** Most removals by `expire` become transactions, with four log entries and several reads for each ancestor. At most 256 run at once. Not
timed.

**Test:** `expire_removes_files_moved_out_of_path.py`, and `RequiredPathTest.*`.
