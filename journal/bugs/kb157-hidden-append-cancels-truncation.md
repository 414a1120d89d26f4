# KB157: a hidden caller's refused append cancels another process's truncation

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** `open` with `O_TRUNC` succeeded, and the file kept its bytes.

**Cause:** That of [KB47](kb047-truncation-is-ignored.md). All hidden callers have the thread ID 0.

**Fix:** The same: the request of `O_TRUNC` has no handle, so it is always executed.

**Cost:** None.

**Tests:** `hidden_refused_append_cancels_truncation.py`.
