# KB635: `syncfs` fails after `capfs remove` of an incomplete file's tree

**Found by** an independent test, run by a model.

**Symptom.** Each `syncfs` on the mount gave `EIO` until the purge, and no path led to the file.

**Cause.** A loss ended only when the file itself had no link outside the trash. `capfs remove` changes only the top of the tree.

**Fix.** `syncfs` reads the current ancestors of each of the file's links, and skips the file if each has one in the trash. It keeps the loss, so it fails again after a restore.

The mark of the quota scan was rejected for this: it arrives late, so `syncfs` would succeed for a moment after a restore.

**Cost.** Until the purge, each `syncfs` reads those attributes, usually from the cache. A file whose `LinkRecord` lacks a link still fails it.

**Test.** `syncfs_fails_after_removal_of_incomplete_tree.py`.
