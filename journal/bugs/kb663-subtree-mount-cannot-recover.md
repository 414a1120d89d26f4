# KB663: a subtree mount could not recover its synced mapped file

**Found by** an independent test, run by a model. The worker hung past its lease, was killed and mounted again. Its fully synced file gave `EIO` until `capfs recover`.

**Cause.** The new daemon names the file by its inode ID, and knows no link that would authorize it.

**Fix.** The shard accepts that one request without a link if the file's only loss is that of the named session, and is recorded for the caller's mount. Storing a link with each synced file would have failed after a rename.

**Test.** `subtree_mount_cannot_recover_synced_mapping.py`.
