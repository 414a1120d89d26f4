# KB310: An `O_SYNC` append that failed with `ENOSPC` was saved later

**Found by:** an independent test of the write path, run by a model.

**How it showed:** A data server was full for 2 s. The `write` failed, its repetition succeeded, and the file had the record twice.

**Cause:** The write was buffered, and then returned the error of its sync. Only a write to a mixed file was uploaded before it was buffered (KB54, KB174).

**Fix:** A synchronous write at the end of the file through an `O_APPEND` descriptor is also uploaded first, after any compaction that it needs.

**Cost:** The mount's other writes and page faults of that file, and an `open(O_RDWR)` while it is mapped, wait during the upload. A compaction takes its own commit.
An append whose mount is evicted during the upload completes in the next session, unless its own descriptor has lost a lock.

**Rejected:** Doing so for overwrites too would serialize the parallel `O_DSYNC` writes of a database or a virtual machine.

**Remained in 0.4.0:** Any other synchronous write that fails may still take effect. Its repetition is idempotent, except with `RWF_APPEND`
([KB322](kb322-synchronous-aio-write-gets-ebusy.md); expected failure `failed_synchronous_rwf_append_takes_effect.py`). From the code, so may an append whose
sync fails because of other bytes, such as a concurrent mapped store, or whose preparation other writers invalidate eight times.

**Tests:** `failed_synchronous_append_takes_effect.py`, `SynchronousAppendTest`.

**Fix in 0.5.0:** [A tracepoint](../tracepoints.md) shows `IOCB_APPEND`, so a synchronous write with `RWF_APPEND` is uploaded first too. Waiting for space instead of failing was rejected, because a job on full servers would never end. Without tracepoints, the bug remains: `failed_rwf_append_without_bpf_takes_effect.py` is the expected failure.
