# KB47: a truncation after a failed write does nothing

**Found by:** Several independent tests, run by models.

**Symptom:** `ftruncate` and `O_TRUNC` returned 0, and the old bytes stayed.

**Cause:** The daemon took the thread's next truncation for the kernel's own, and answered it with success.

**Fix:** That of [KB46](kb046-failed-asynchronous-write-truncates.md). A truncation that would change the file is executed or fails.

**Cost:** None beyond that.

**Tests:** `truncation_ignored_after_failed_write.py`.
