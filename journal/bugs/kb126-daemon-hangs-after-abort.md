# KB126: the daemon never exits after `umount -f`

**Found by:** An independent test with recorded histories, run by a model.

**Symptom:** It kept trying to open a node, and its sessions were evicted.

**Cause:** The read gate took a missing inode for an unfinished CREATE until the node's FORGET, which never comes after an abort.

**Fix:** The gate fails once the connection is aborted.

**Cost:** None.

**Tests:** `daemon_hangs_after_forced_unmount.py`.
