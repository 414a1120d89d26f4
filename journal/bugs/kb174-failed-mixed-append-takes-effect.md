# KB174: An append that failed with `ENOSPC` was appended anyway

**Found by:** an independent test of the fix of KB54, run by a model.

**How it showed:** On full data servers, a write of 50,000 bytes to a mixed log failed, was committed when space returned, and was in the log twice
after its repetition.

**Cause:** The fix of KB54 flushes such a write after it is buffered, and returned the flush's error.

**Fix:** A plain write ignores that lack of space, and stays buffered like any other. `fsync` reports the error.

**Rejected:** Waiting for space would block the job until somebody removes files. An exact refusal needs the upload before the write takes effect,
which the second fix of KB54 added later.

**Cost:** Until then, that write was not saved when it returned.

**Test:** `failed_append_to_mixed_log_takes_effect.py`.
