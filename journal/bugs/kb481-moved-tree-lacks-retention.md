# KB481: a moved tree lacks the trash retention

A tree was built elsewhere and renamed into a directory with `--trash-retention`. `rm -r` then deleted its files for good, and `trash restore` returned an empty directory. Only `mkdir` copied the policy.

| Option | Result |
|---|---|
| Use the nearest ancestor's retention at each removal | Exact, but every `unlink` would depend on the shards of all ancestors, also without any policy. Not built |
| Let the client send the retention of its cached ancestors | Wrong for a subtree mount and after an eviction from the cache. Not built |
| Raise the retention at the rename, and pass it down with the quota scan | Chosen: about 25 lines |

A removal could still overtake the scan, and was then final. An audit, run by a model, proposed the first two of these:

| Option | Result |
|---|---|
| Let the rename return only after the scan | Takes as long as the tree is large, and does not stop a removal by another process. Not built |
| A flag in the clients' renewals | The rename would wait for a renewal of each client. Not built |
| The move announces the retention to every shard, and removals are provisional until no shard has a scan | Chosen; [the protocol](../../docs/protocol/trash.md#passing-a-retention-down) has the steps |

The review first seemed to need only the directory's policy after the scan. But no scan enters a directory that was removed meanwhile, so it reads the ancestors, and from the top, so as not to cross the scan.

The cost: a move that raises a retention takes two more log entries on each shard, and waits while any shard is unavailable. Until the scans end, each removal in the cluster makes a trash entry, which is purged within about a second.
`tests/reproductions/moved_tree_escapes_trash_retention.py`, also with `CASE=paused`, `moved_trees_are_restorable_at_once.py` and `TrashTest.RemovalThatOvertakesTheScanIsKeptOnlyBelowTheRetention` show it.
