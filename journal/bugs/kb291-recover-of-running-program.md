# KB291: recover failed for an intact program that was running

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `recover --recursive` printed `Text file busy` and exited with 1.

**Cause.** It opens every file for writing before it knows whether the file is incomplete.

**Fix.** After `ETXTBSY`, it skips the file if a flush shows it to be complete.

**Cost.** One more `open` for each file.

**Test.** `recover_fails_for_intact_running_program.py`.
