# KB178: a completed io_uring entry refuses later reads

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** A valid read gave `EOPNOTSUPP`. An old entry had a buffer at the address of a later mapping, or the offset -1 for a local file whose descriptor number was reused.

**Cause:** The checks of [KB1](kb001-io-uring-position.md) and [KB45](kb045-read-into-mapping.md) read every slot of the ring, and a slot does not show that its entry has completed.

**Fix:** A buffer counts only if its entry's range has the request's offset.

**Cost:** None.

**Tests:** `completed_ring_buffer_refuses_later_read.py`.

**Still open:** the reused descriptor number (`completed_ring_entry_refuses_later_read.py`), and a reused address with the same file range. The refusal has no effect on the file, and ends when the slot is reused.
The ring's head and tail would identify the current submission, but not an earlier linked entry that is still waiting. Ignoring that one would lose data again, so this was not built.
