# KB187: a read through a metadata-only overlay copy into a mapping loses its bytes

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md) and its successors, run by a model.

**Symptom:** The synced file had wrong pages.

**Cause:** The descriptor has another layer's inode number, so the fix of KB180 neither stored nor refused.

**Fix:** A stack with overlayfs's read counts as the caller's own read. Any other mismatch, except a nested read, is refused.

**Cost:** A read into a mapping fails if another thread closes its descriptor meanwhile.

**Tests:** `metacopy_overlay_read_into_mapping_loses_data.py`, and `metacopy_overlay_refuses_ring_read.py` for io_uring's entries. AIO through such a layer has no test.
