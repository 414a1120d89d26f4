# KB209: `ftruncate` and `fallocate` keep a set-ID bit that another mount has just set

**Found by:** An independent test of access control, run by a model.

**Symptom:** After another mount's `chmod 4755`, a user changed the file through an older descriptor, and the bit stayed. `write` clears it.

**Cause:** The kernel decides from its cached mode, and sends no `GETATTR` if that has no such bit.

**Fix:** None was built. Reading the attributes before a truncation, as `write` does, can wait for a revoke that waits for dirty pages, which the kernel does not write during a truncation.
The commit itself should clear the bits for a caller without `CAP_FSETID`.

**Tests:** `older_descriptor_keeps_set_id_bit.py`, an expected failure.
