# KB50: a slow `link()` restores an old size

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** `sendfile` reported an old end of file, and a synced store to a mapping was lost.

**Cause:** The kernel cannot discard the attributes of a LINK reply, and applies them whenever the caller next runs.

**Fix:** LINK is answered like SETATTR: the size stays constant until the caller has released the inode lock. CREATE of an existing file has the same race, and [KB150](kb150-create-restores-old-size.md) covers it.

**Cost:** A size change waits for such a caller, and fails after a timeout.

**Tests:** `link_restores_old_size.py`.
