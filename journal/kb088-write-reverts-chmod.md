# KB88: a write to a set-user-ID file undoes another mount's chmod

**Found by:** An independent test of access control, run by a model.

**Symptom:** After `chmod 600`, the mode was 777 in 12 of 471 rounds.

**Cause:** The daemon read the mode, and set all of it without the set-ID bits in a second request. The kernel does the same for a truncation, `fallocate` and `chown`.

**Fix:** `clears_set_id_bits` clears them in the shard. The daemon also turns the kernel's modes into that operation, and adds it to every `chown` of a file.

**Cost:** None.

**Tests:** `write_reverts_chmod.py`, `CallerPermissionTest.ClearingOfSetIdBits*`.

**Remains:** the kernel's request for `fallocate` looks like a `chmod`. If another mount's `chmod` completes between the kernel's `GETATTR` and that request, the owner's `fallocate` still sets the old bits, and another user's fails with `EPERM`.

A first version also gave `EPERM` if another mount had only cleared the bits meanwhile; `fallocate_of_set_id_file_gets_eperm.py` tests that.
