# KB724: a moved tree's subdirectory does not get the retention

**Narrowed.** An independent test, run by a model, moved a tree with 7 days, and a subdirectory with `--no-trash`, into a directory with 7 days. `rm -r` was final for that subdirectory.

**Cause.** The move started a scan only if it raised the retention of the tree's top, and the scan stopped at each directory that had enough.

**Fix.** No scan stops early. A move also starts one if the new parent has a longer retention than the old one, or if a scan of an old ancestor is running.

| Option for the value that a directory with a longer retention passes | Result |
|---|---|
| Its own | A directory with 30 days would raise its children to 30 instead of 7 |
| A new field in `Attributes` | Exact, but it changes the stored records and the wire protocol. Not built |
| The lesser of its own and its shard's pending retention | Chosen. Both are at least the destination's. It is exact unless a move with a longer retention overlaps |
| No scan, and read the ancestors at each removal | Cannot tell this tree from a `--no-trash` that was set after the move |

**Cost.**

- More moves need every shard and scan their tree, and the removals in the cluster are provisional meanwhile. A tree whose top and old parent have enough still moves without that.
- Beside another move, a subdirectory can get the longer retention of an ancestor.
- Commands of the unreleased format 7 have other results. Those of earlier versions replay as before.

**What remains.** A move between two directories with enough retention, and a restore, keep a nested exception if the top has enough.
A scan there would make each publication by `rename` under a retention need every shard, and rewrite every inode of its tree. To avoid that, each directory would need the least retention below it.

**Tests.** `moved_tree_keeps_shorter_nested_retention.py`, `TrashTest.MovePassesTheRetentionThroughDirectoriesThatHaveEnough` and `TrashTest.RenameAndRestoreInOneDirectoryKeepTheRetentionsOfATree`.
`move_within_retention_keeps_nested_exception.py` is an expected failure for the remainder.
