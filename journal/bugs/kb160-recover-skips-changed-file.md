# KB160: `recover --recursive` skipped a changed file and exited with 0

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** With a concurrent `chmod -R`, 1 or 2 of 100 files stayed incomplete, without a message.

**Cause:** The conditional removal fails with `EBUSY` after any change of the inode, and the command took that for a file that had vanished.

**Fix:** `recover`, `flush` and `warm` visit the path again after `EBUSY`, up to ten times, and then count an error.

**Cost:** None.

**Test:** `recover_skips_changed_file.py`, which depends on a race.
