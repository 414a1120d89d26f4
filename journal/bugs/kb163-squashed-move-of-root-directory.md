# KB163: a squashed worker moves root's directory

**Found by:** An independent test of the operator's tools and of restricted certificates, run by a model.

**Symptom:** A squashed worker renamed root's directory of mode 0755 into another parent.

**Cause:** Root squash checked only the two parents. Linux also requires write permission on a directory whose `..` changes, and the worker's root passes the kernel's check.

**Fix:** `check_permissions` applies the rule for writes to a directory that changes its parent.

**Cost:** None.

**Tests:** `CallerPermissionTest.SquashedWorkerMovesNoDirectoryOfRootToAnotherParent`.
