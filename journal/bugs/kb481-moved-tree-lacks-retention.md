# KB481: a moved tree lacks the trash retention

A tree was built elsewhere and renamed into a directory with `--trash-retention`. `rm -r` then deleted its files for good, and `trash restore` returned an empty directory. Only `mkdir` copied the policy.

| Option | Result |
|---|---|
| Use the nearest ancestor's retention at each removal | Exact, but every `unlink` would depend on the shards of all ancestors, also without any policy. Not built |
| Let the client send the retention of its cached ancestors | Wrong for a subtree mount and after an eviction from the cache. Not built |
| Raise the retention at the rename, and pass it down with the quota scan | Chosen: about 25 lines |

A removal can still overtake the scan, so the issue keeps its row. The scan revokes nothing, so `policy get` of a subdirectory can show the old value on a mount that has it cached.
`tests/reproductions/moved_tree_escapes_trash_retention.py` and `TrashTest.TreeThatIsMovedInInheritsTheRetention` cover the rest.
