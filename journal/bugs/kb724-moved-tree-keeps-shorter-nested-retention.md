# KB724: a moved tree's subdirectory does not get the retention

This bug is open. An independent test, run by a model, moved a tree with 7 days, and a subdirectory with `--no-trash`, into a directory with 7 days. `rm -r` was final for that subdirectory.
The move starts a scan only if it raises the retention of the tree's top, and the scan stops at each directory that has enough.

No fix was built. These were examined in the code:

| Option | Obstacle |
|---|---|
| Start the scan at each move below a retention | A transaction carries only `min_trash_retention_seconds`, for every directory that it changes. It needs a new field to request a scan that raises nothing at the top |
| Continue the scan below a directory that has enough | A directory passes down its own retention, so one with 30 days would raise its children to 30 instead of 7. The inode needs a field for the passed value |
| Read the ancestors at each removal | Cannot tell this tree from a `--no-trash` that was set after the move |

The first two together are the fix to try. Each move of a directory below a retention would then need every shard, and scan its tree, so it should be limited to moves that raise the parent's retention.
Until then, `capfs policy set` on the tree after the move reaches every subdirectory.

`tests/reproductions/moved_tree_keeps_shorter_nested_retention.py` is an expected failure.
