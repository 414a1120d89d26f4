# KB8: recover removes a file that was synced while empty

**Found by:** The project's own notes, from reading the code.

**Symptom:** Reproduced in the simulator: create, `fsync`, a lost write and `capfs recover` left no file.

**Cause:** The shard could not tell such a file from an output that was never saved.

**Fix:** The `fsync` of a file without extents sets `Attributes.is_synced`, and a truncation to size 0 clears it. `recover` keeps a file that has it.

**Cost:** One more round trip for the first `fsync` of an empty file.

**Tests:** `RecoveryTest.KeepsFileThatWasSyncedWhileEmpty`, `RemovesSyncedEmptyFileThatWasTruncatedAgain`.

The report also names the modification time in 1970. That stays: no synced byte changes, the lost write has already replaced the synced time, and with a current time `make` would accept a partial output.

**A second test, run by a model,** found that only `fsync` set the field, so `recover` removed an empty file that `syncfs` or `rename` had saved.
Those calls, and the `fsync` of a directory, now mark the empty files for which the client has `kWrite`. They also cover closed files, which the client may have forgotten, so the shard
marks a complete file without an extent whenever `kWrite` ends. A list of such files in the client was rejected: it has no bound.

That costs a round trip for such a call if an open or just closed file is empty. `recover` now also keeps a file that was closed, or read by another client, while it was empty.
Tests: `RecoveryTest.KeepsEmptyFile*`, `recover_removes_file_saved_by_syncfs.py`.
