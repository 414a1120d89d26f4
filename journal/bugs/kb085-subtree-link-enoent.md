# KB85: on a subtree mount, link of an existing file fails with ENOENT

**Found by:** An independent test of access control, run by a model.

**Symptom:** `ln a b; rm b; ln a b` failed 19 of 20 times.

**Cause:** The client kept only the last name of an inode as its link hint, also after that name's removal.

**Fix:** It keeps up to 8 names, always including the first, and drops one that it removes or renames. The leader accepts any valid one.

**Cost:** Up to 8 hints in a request.

**Tests:** `subtree_link_returns_enoent.py`, `SubtreeTest.FileIsLinkedAgain*`.
