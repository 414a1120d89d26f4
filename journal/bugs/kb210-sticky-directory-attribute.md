# KB210: another user sets a `user.` attribute of a directory that has just become sticky

**Found by:** An independent test of access control, run by a model.

**Symptom:** After another mount's `chmod 1777`, `setxattr` by a user who is not the owner succeeded.

**Cause:** `xattr_permission` tests the cached sticky bit before its `GETATTR`, and the daemon passed no caller to the shard.

**Fix:** If that `GETATTR` has shown a sticky directory, the shard compares the caller with the owner.

**Cost:** None.

**Tests:** `sticky_directory_accepts_foreign_attribute.py`.
