# KB87: the former owner keeps its rights after another mount's chown

**Found by:** Three independent tests, run by a model.

**Symptom:** The former owner's `chmod`, `utimensat` and `unlink` succeeded, and the new owner's failed, until something ran `stat`.

**Cause:** `setattr_prepare` and `check_sticky` read the cached owner without a `GETATTR`, and nothing else checked.

**Fix:** The shard compares the caller with the owner, as for [KB56](kb056-sticky-directory-race.md). A change of owner or group also revokes `kName`, so the next path walk installs the new owner.

**Cost:** A `chown` waits for every client that has cached the name.

**Tests:** `former_owner_keeps_owner_rights.py`, `previous_owner_keeps_rights.py`, `callers_without_ownership_keep_rights.py`, `CallerPermissionTest.OnlyTheOwner*`.

**A first version was incomplete:** the new owner of a directory still got `EPERM` in a fifth of the tries. Its lookup started the daemon's walk that caches the name, and the kernel then
seems to have discarded the lookup's attributes. A directory with unconfirmed permissions is now cached only after a `GETATTR`. `new_owner_is_refused_during_entry_caching.py` tests that.

**Regular files had the same gap,** as a test run by a model showed: the daemon makes the kernel discard a lookup's attributes if the file has grown or was mapped. A lookup that finds another owner now installs it
before the reply (`new_owner_of_used_file_gets_eperm.py`). One attempt beside a background update of the size failed for about 1 of 40 files, so it makes up to eight, without that update.

**Descriptors and bind mounts** cause no lookup, and the kernel refuses without a request. A mount that loses `kName` of a directory or an open file to a revoke now acquires it again behind the change.
The `chown` then announces itself like a [move](../moved-directories.md), and returns when those mounts have installed the owner, or after a fifth of the lease, at most 1 s.
That costs a change of owner one more round trip, and a mount one request when another renames, links or removes a file that it has open.
Tests: `new_owner_cannot_use_older_descriptor.py`, `new_owner_of_bind_mount_gets_eperm.py`.

**Still open:** a mount without `kName` gets no announcement. That applies to its own root (`new_owner_of_mount_root_gets_eperm.py`), and after the end of a session.
The new owner also gets `EPERM` through an `O_PATH` descriptor, probably because that has no open handle (`new_owner_cannot_use_path_descriptor.py`).
