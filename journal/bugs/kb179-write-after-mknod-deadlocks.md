# KB179: the first write after `mknod` deadlocks with a link

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** The write failed with `EIO` after a timeout, if the creator was computing or a zombie.

**Cause:** [The fix of KB150](kb150-create-restores-old-size.md) waited for the directory's lock under the inode lock, and `link` takes them in the other order.

**Fix:** The creator has also assigned its size once it has exited, or has used 20 ms of CPU time.

**Cost:** None. For a hidden creator, the timeout remains.

**Tests:** `write_after_mknod_deadlocks_with_link.py`.
