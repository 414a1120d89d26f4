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

For a caller whose stack the daemon could not read, the comparison still decided. In that race the owner's `fallocate` set the old bits.

## FUSE_HANDLE_KILLPRIV_V2

The kernel now computes no mode, so the stack read and the comparison are gone. It also states whether a truncating caller has `CAP_FSETID`, which the first version of the flag does not.
The flag has two side effects, both found in the kernel's source:

- `chown(-1, -1)` arrives as a SETATTR without fields and without a check of the owner, as does the clearing for `fallocate`. The shard checks the owner. For another caller it is `EPERM`, unless
  the file is open for writing on that mount: then it succeeds without an effect, and an allocation clears the bits with its own request.
- The kernel remembers that a file has no `security.capability`, also after another mount has set one. So the daemon removes it for a truncation and an allocation.

**Tests:** `change_keeps_set_id_bits.py`, and the hidden caller of `fallocate_reverts_chmod.py`.
