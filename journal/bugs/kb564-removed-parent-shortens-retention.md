# KB564: removing a parent cuts the retentions below it

An independent test, run by a model, removed `project`, in which `releases` had a retention of 7 days. The files were purged with `project`.
A directory's expiry came from its own policy and its parent's, and its purge erased everything below it.

| Option | Result |
|---|---|
| Give a directory the latest expiry of its trash entries at the removal | Unbounded work in one command, and wrong for `capfs remove`. Not built |
| Let the permission check return the latest expiry | It skips privileged removers, and `trash list` would show a wrong expiry until then. Not built |
| A survey of the tree 2 s after the removal, and again before the claim | Chosen. It also yields the size for [KB561](kb561-low-space-purges-whole-trash.md) |

The survey takes the latest of the nested entries' expiries and of each directory's retention since the removal. Only `trash purge` skips it. It also protects the entries of 0.5.0.
A directory without a retention that `rmdir` keeps for its trash entries now stays exactly as long as they do, and not for 24 hours.

The cost is one walk and one transaction for each removed directory that is not empty, and that the whole tree stays as long as its longest retention.
`tests/reproductions/removed_parent_shortens_trash_retention.py` and `TrashTest.RemovedAncestorStaysForTheRetentionsBelowIt` show it.
