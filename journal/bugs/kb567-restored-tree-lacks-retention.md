# KB567: a restored tree lacks its directory's retention

An independent test, run by a model, removed a tree, set a retention on its parent and restored the tree. The next `rm -r` was final.
`policy set` cannot reach the trash, and only a rename passed a retention down.

A restore now inherits like a move, with the announcement of [KB481](kb481-moved-tree-lacks-retention.md). Inheriting at every new name was rejected, because a rename within one directory would undo a `--no-trash`.
The cost: a restored directory that had a shorter retention than its parent gets the parent's, and such a restore needs every shard.

`tests/reproductions/restored_tree_lacks_trash_retention.py` and `TrashTest.RestoredTreeInheritsTheRetention` show it.
