# KB584: a root-squashed job purges root's tree

**Found by** an independent test, run by a model.

**Symptom.** User 0 without capabilities, on a mount with root squash, purged a tree with mode 0755 that the real root had removed. Its `rm -rf` had failed.

**Cause.** An unprivileged caller's `EXPIRE` named no user, so the check used the stored remover, which was privileged and not squashed. The same let the owner of a tree's top directory purge root's files in it.

**Fix.** As for KB582, the check always uses the purging user. The shard sets its `squashes_root` from the certificate, also if the request names no user.
Setting only that flag in the stored remover would have left the owner's case open, and would have made the later expiry fail.

**Cost.** None beyond that of KB582.

**Tests.** `root_squash_purges_tree_of_root.py`, `TrashTest.PurgeHasTheRightsOfItsUserAndItsRefusalKeepsTheExpiry`.
