# KB56: a user or a squashed worker removes root's file from a sticky directory

**Found by:** An independent test of access control, run by a model.

**Symptom:** While a user looped over `unlink` or `rename` of a name, root's synced file under that name was gone or replaced in about a quarter of the rounds.

**Cause:** The kernel checked the sticky bit against the inode of its lookup, and the leader checked root squash when it admitted the request. The request then waited in the shard, and ran against whatever the name had become.

**Fix:** A removal or rename carries its `Caller`, and the leader marks a squashed request. `check_permissions` runs with every plan: after each wait, and under a transaction's locks.
The daemon reads the caller's capabilities and `uid_map` only after a refusal, and then repeats the change. `CapEff` alone would let any user pass with `unshare -r`.

**Cost:** A second round trip for a user other than 0 who relies on a capability. If the daemon cannot see that user's process, the change is refused. Root squash refusals are no longer in `capfs_shard_unauthorized_requests_total`.

**Tests:** `sticky_directory_race_removes_root_file.py`, `root_squash_race_removes_root_file.py`, `CallerPermissionTest`.

**Not covered:** a change of an entry could still follow a concurrent `chmod` of its directory, until the fix of KB585.
