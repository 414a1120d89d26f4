# KB52: a 32-bit AIO append overwrites synced bytes

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** `RWF_APPEND` wrote at the kernel's old size.

**Cause:** The 32-bit number of `io_submit` was unknown, so the call counted as a write without flags.

**Fix:** It is converted. The flags of an x32 call count as unknown too; that has no test.

**Cost:** Such a write can fail once with `EBUSY`, like a 64-bit one.

**Tests:** `aio_append_of_32_bit_program_overwrites.py`.
