# KB88: a write to a set-user-ID file undoes another mount's chmod

**Found by:** An independent test of access control, run by a model.

**Symptom:** After `chmod 600`, the mode was 777 in 12 of 471 rounds.

**Cause:** The daemon read the mode, and set all of it without the set-ID bits in a second request. The kernel does the same for a truncation, `fallocate` and `chown`.

**Fix:** `clears_set_id_bits` clears them in the shard. The daemon also turns the kernel's modes into that operation, and adds it to every `chown` of a file.

**Cost:** None.

**Tests:** `write_reverts_chmod.py`, `CallerPermissionTest.ClearingOfSetIdBits*`.

**`fallocate`** sends a request that looks like a `chmod`. A first version compared it with the file's current mode, which failed if another mount's `chmod` completed after the kernel's `GETATTR`.
The daemon now reads the caller's stack for each change of the mode of a file that is open for writing and has had a set-ID bit (`fallocate_reverts_chmod.py`).

An earlier comparison also gave `EPERM` if another mount had only cleared the bits meanwhile; `fallocate_of_set_id_file_gets_eperm.py` tests that.

**Remains:** for a caller whose stack the daemon cannot read, the comparison still decides. In that race the owner's `fallocate` sets the old bits, and another user's fails with `EPERM`.
