# KB178: a completed io_uring entry refuses later reads

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** A valid read gave `EOPNOTSUPP`. An old entry had a buffer at the address of a later mapping, or the offset -1 for a local file whose descriptor number was reused.

**Cause:** The checks of [KB1](kb001-io-uring-position.md) and [KB45](kb045-read-into-mapping.md) read every slot of the ring, and a slot does not show that its entry has completed.

**Fix:** A buffer counts only if its entry's range has the request's offset, and an offset only if its entry has the request's direction and can send a request of its size.

**Cost:** None.

**Tests:** `completed_ring_buffer_refuses_later_read.py`, `completed_ring_entry_refuses_later_read.py`, `completed_ring_read_of_other_size_refuses_read.py`.

**Open in 0.4.0:** a reused descriptor number with the same direction and size (`completed_ring_read_refuses_later_read.py`), and a reused address with the same file range. The refusal has no effect on the file, and ends when the slot is reused.
A design that ignores the slots outside the ring's head and tail was not built. An earlier linked entry that is still waiting lies outside too, so ignoring it would lose data again. Equal counts of submissions and completions do not exclude that, because a multishot entry completes several times. The slots' order also depends on set-up flags that only the ring's creator knows.

**Fix in 0.5.0:** The daemon no longer reads rings; see [KB1](kb001-io-uring-position.md).
