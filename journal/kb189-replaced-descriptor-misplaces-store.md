# KB189: `dup2` during a read misplaces the daemon's store

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** Bytes far past the result were overwritten and saved.

**Cause:** The daemon took the call's first offset from the position of the descriptor's number, which had become another open file.

**Fix:** If the buffer starts in a mapping, a request is the call's first unless it continues the thread's last full one.

**Cost:** One record for each split call. The position still counts for a buffer that starts outside the mapping, and if it equals the request's offset, so `dup2` can misplace those.

**Tests:** `replaced_descriptor_misplaces_read.py`.
