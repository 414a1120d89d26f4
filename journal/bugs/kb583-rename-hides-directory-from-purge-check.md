# KB583: a rename hides a directory from the check before a purge

**Found by** an independent test, run by a model.

**Symptom.** A user purged its own tree while it renamed root's private directory in it back and forth. After 15 to 75 refused attempts one succeeded, and root's file was gone.

**Cause.** The check reads a directory in pages of 1,024 entries. An entry that moved from a later page to an earlier one was never checked.

**Fix.** Each page reports the directory's `data_version`. If two pages differ and nothing was refused, the check has no result and is repeated a second later. That also covers an `rmdir`, a `capfs remove` and a restore inside the tree, which change an entry's name too.

| Option | Result |
|---|---|
| Refuse every rename of a directory in a removed tree | Each rename within one parent would have to read its ancestors from other shards. Not built |
| Check again during the erasure | A claimed tree cannot be restored, so root's file would be unreachable all the same. Not built |

**Cost.** A job that keeps changing a removed directory of more than 1,024 entries delays the purge of its tree, unless the remover is privileged.

**Test.** `rename_hides_directory_from_purge_check.py`.
