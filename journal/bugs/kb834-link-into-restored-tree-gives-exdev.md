# KB834: `link` into a restored tree gives `EXDEV`

**Found by** an independent test, run by a model. The fix of [KB606](kb606-removed-directories-exhaust-quota-limit.md) caused it.

**Symptom.** In a cluster without quotas, a link into a tree that had just been restored failed with `EXDEV`.

**Cause.** The destination had `kRemovedTreeId` until the scan arrived, so its quotas differed from those of the file. The ancestors then decide, but the request named no source directory.

**Fix.** The comparison ignores that ID.

**Test.** `link_into_restored_tree_gives_exdev.py`, also with `CASE=descriptor`.
