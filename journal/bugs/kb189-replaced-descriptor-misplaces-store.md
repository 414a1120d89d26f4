# KB189: `dup2` during a read misplaces the daemon's store

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** Bytes far past the result were overwritten and saved.

**Cause:** The daemon took the call's first offset from the position of the descriptor's number, which had become another open file.

**Fix:** A call starts at the offset of its first request. The thread's `syscr` in `/proc/TID/io`, which grows when a read returns, shows whether a request belongs to the same call as the one before it.
The daemon inspects no caller while no mount has mapped pages, so it can miss the first requests of a call whose buffer has 256 other pages before the mapping. It then uses the position only if the process has one thread, and otherwise refuses the request.
It also checks before each store that the address still maps the same bytes of the same file.

**Cost:** One more read of `/proc` for each inspected request, and one record for each thread that has read a descriptor. The refused request makes its call short.

**Tests:** `replaced_descriptor_misplaces_read.py`, `changed_call_misplaces_later_request.py`.

**Failed attempt:** Taking a request for its call's first unless it continued the thread's last full one. That holds only for a buffer that starts in a mapping, so the others still used the position.
