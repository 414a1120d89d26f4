# KB181: an io_uring read into a mapping loses its bytes after its slot is reused

**Found by:** An independent test of the mount's fixes, run by a model.

**Symptom:** The read succeeded, and the synced file had wrong pages.

**Cause:** [The fix of KB45](kb045-read-into-mapping.md) looked for the buffer in the ring when the reply was ready.

**Fix:** The daemon also records the mapped buffers at the submission's probe, and refuses their reads.

**Cost:** Each submission queries the buffers of the ring's reads of that file. A later io_uring read of the same range can be refused too.

**Tests:** `ring_read_into_mapping_loses_data_after_slot_reuse.py`.

**Still open:** a deferred entry whose slot is reused before its first probe, as in [KB1](kb001-io-uring-position.md), and a ring with `IORING_SETUP_NO_MMAP`.
