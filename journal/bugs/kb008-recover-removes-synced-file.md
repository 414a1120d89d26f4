# KB8: recover removes a file that was synced while empty

**Found by:** The project's own notes, from reading the code.

**Symptom:** Reproduced in the simulator: create, `fsync`, a lost write and `capfs recover` left no file.

**Cause:** The shard could not tell such a file from an output that was never saved.

**Fix:** The `fsync` of a file without extents sets `Attributes.is_synced`, and a truncation to size 0 clears it. `recover` keeps a file that has it.

**Cost:** One more round trip for the first `fsync` of an empty file.

**Tests:** `RecoveryTest.KeepsFileThatWasSyncedWhileEmpty`, `RefusesSyncedFileThatWasTruncatedAndSizedAgain`.

The report also names the modification time in 1970. That stays: no synced byte changes, the lost write has already replaced the synced time, and with a current time `make` would accept a partial output.

**A second test, run by a model,** found that only `fsync` set the field, so `recover` removed an empty file that `syncfs` or `rename` had saved.
Those calls, and the `fsync` of a directory, now mark the empty files that the mount has open for writing, and the last 4,096 that it has closed. That costs them a round trip if there is such a file.
Tests: `RecoveryTest.KeepsSparseFile*`, `recover_removes_file_saved_by_syncfs.py`.

**Failed attempt:** The shard marked an empty file whenever `kWrite` ended, so that the client needed no list. `recover` then kept a file of zeros that was only closed and sized, and three tests had to change. A review by a model rejected that.

**Final fix:** The list missed older files, and those whose capability the mount had lost, and files of earlier versions have no mark. So `recover` no longer removes any file except the marker of lost creates.
An empty file stays, with a time in 1970. A file with only a size and no mark stays incomplete, and the command fails: it may be a linker's output, whose zeros nobody wrote, or a saved sparse file.

**Its cost:** the operator removes or truncates such a file, and a job that takes an output's existence for its completion must read the command's report.

**Its tests:** `recover_removes_uncached_file_saved_by_syncfs.py`, `RecoveryTest.KeepsEmptyFileThatSyncfsHasSavedAfterARevoke`. Tests that required a removal now require the empty, old file, or the refusal and `EIO`.
