# KB188: a refused io_uring read refuses later reads of its range

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** Reads into private memory failed or were short until the descriptor was closed.

**Cause:** Each submission recorded the completed entry again, and only a read at the same offset removed the record.

**Fix:** A record ends with the refusal that it causes, or once its mapping is gone.

**Cost:** While the mapping and the entry exist, an overlapping io_uring read is still refused.

**Tests:** `refused_ring_read_refuses_range_for_ever.py`.
