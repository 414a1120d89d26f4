# KB201: a rename in overlayfs fails with `ESTALE` for a hard-linked lower file

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** After `stat` of both names, each rename onto the first failed, without any contention.

**Cause:** The fix of [KB80](kb080-racing-renames.md) refused the revalidation of any caller with a rename in its stack, and expected a new lookup. Overlayfs keeps its own dentry, so none followed.

**Fix:** The guard skips stacks with a frame of overlayfs, which never renames in a lower layer, and a rename's walks to its two parents.

**Cost:** None.

**Tests:** `overlay_rename_of_hard_link_gets_estale.py`.
