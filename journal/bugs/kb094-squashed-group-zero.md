# KB94: a squashed worker creates set-group-ID files of group 0

**Found by:** An independent test of access control, run by a model.

**Symptom:** A new file in a set-group-ID directory of group 0 had that group, and took mode 2755.

**Cause:** Root squash replaced only the request's group, which the parent's overrides.

**Fix:** A squashed create does not inherit group 0, and a squashed change cannot add the set-group-ID bit to an inode of that group.

**Cost:** None.

**Tests:** `root_squash_creates_group_zero_files.py`, `CallerPermissionTest.SquashedWorker*`.
