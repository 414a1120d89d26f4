# KB721: a link in a removed tree keeps a file in the subtree

**Open.** No fix was built; the options below are from reading the code.

**Found by** an independent test, run by a model. 0.5.0 has it too.

**Symptom.** An administrator linked a worker's file outside its subtree, and took the worker's directory with `capfs remove`. The worker's descriptor read later content. It could restore the tree, and overwrite the file.

**Cause.** `capfs remove` changes only the entry of the tree's top. The links below it stay in each `LinkRecord`, and their directories still have ancestors in the subtree. `Authorizer::check_restore` accepts every directory.

| Option | Result |
|---|---|
| Ignore a link below a removed directory while another is outside | It stops the descriptor, but the worker restores the tree and has the link again. An inode also does not tell such a tree from a directory whose restore is under way |
| Also check each file before a tree returns | The shard has to walk the tree on all shards, which needs a new request. A tree returns in one step, so one file of a package store would block all of it, which is [KB722](kb722-outside-link-blocks-restore-of-tree.md) again |
| Check the files in the client | A certificate's restriction must not depend on its holder |
| Let the survey of a removed tree move each link of a file with several links into the trash of its directory | The rules of KB586 and KB722 would then apply. It needs a new action of the state machine, and a restore that waits for the survey and then visits those directories. This is the option to try |

Since [KB600](kb600-removed-tree-takes-linked-files-out-of-quota.md), the quota scan visits each removed tree, and records in a file's `LinkRecord` which of its directories are removed. `check_links` could ignore those, which is the first option. The restore still returns the link, and a lookup or rename is authorized by its directory alone, so the link itself must enter the trash. That scan cannot do it, because it changes only inodes and takes no entry lock.

**Workaround.** Remove the tree with `rm -r`, or purge it.

**Test.** `removed_tree_keeps_moved_file_in_subtree.py`, an expected failure.
