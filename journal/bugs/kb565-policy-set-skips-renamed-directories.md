# KB565: `policy set` skips renamed directories

An independent test, run by a model, renamed `job-N.tmp` to `job-N` during `capfs policy set`. The command exited with 0, 19 of 20 directories had no retention, and a later `rm -r` there was final.
The walk listed each directory once, opened its subdirectories by path, and took `ENOENT` for a removal. `trash list`, `restore` and `purge` of a directory had the same walk.

| Option | Result |
|---|---|
| Repeat the walk until no directory has changed, as `flush` does | Fails on any tree in which jobs create files. Not built |
| Let the servers' scan pass the policy down | Only raises a retention, and ignores the owners of the subdirectories. Not built |
| Walk by descriptors, and look a missing subdirectory up again by its inode number | Chosen, for all four commands |

A listing of a changing directory is repeated up to four times. A move between two directories can still hide a tree from one pass, so `policy set` repeats its pass until two in a row have changed nothing, and fails after 12.
For a longer retention the result is certain, because the move itself inherits it. For the other settings, a tree would have to evade three passes in a row.

The cost is two further listings of each directory, mostly from the cache, and one descriptor for each level of depth.
`tests/reproductions/policy_set_misses_renamed_directory.py` shows the bug.
