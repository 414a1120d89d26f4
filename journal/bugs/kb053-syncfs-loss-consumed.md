# KB53: syncfs succeeds for the job that lost a write

**Found by:** An independent test of the client's data path, run by a model.

**Symptom:** Another job's `syncfs` got `EIO`, and that of the job with the lost write then returned 0.

**Cause:** One flag for the mount, cleared by its first reader. `FUSE_SYNCFS` does not name a descriptor, so the daemon cannot report once to each.

**Fix:** `syncfs` also fails while a file that this mount has lost writes to is still incomplete.

**Cost:** Every job's `syncfs` on that mount fails until those files are removed, rewritten or recovered.

**Tests:** `syncfs_reports_loss_to_one_job_only.py`, `LostWriteTest.SyncOfAllFilesFailsUntil*`.
