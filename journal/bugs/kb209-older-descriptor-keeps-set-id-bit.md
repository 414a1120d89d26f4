# KB209: `ftruncate` and `fallocate` keep a set-ID bit that another mount has just set

**Found by:** An independent test of access control, run by a model.

**Symptom:** After another mount's `chmod 4755`, a user changed the file through an older descriptor, and the bit stayed. `write` clears it.

**Cause:** The kernel decides from its cached mode, and sends no `GETATTR` if that has no such bit.

**Fix:** The daemon checks the current mode before a `fallocate` and after a truncation, and clears the bits before its reply unless the caller has `CAP_FSETID`.
That change can wait for a revoke that waits for dirty pages, which the kernel does not write during a truncation. In that case the truncation returns first, and the bits are cleared right afterwards.

**Cost:** A `fallocate` without a capability takes one more round trip.

**Tests:** `older_descriptor_keeps_set_id_bit.py`.
