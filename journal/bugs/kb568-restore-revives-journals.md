# KB568: a restore after `rm -rf` revives journals and lock files

An independent test, run by a model, committed three rows with SQLite, ran `rm -rf` and `trash restore`, and found two rows: the journal of the last commit had returned too. Git's lock files did likewise.
The restore undid every removal of the last hour.

| Option | Result |
|---|---|
| A shorter period, or a gap between removals | A commit can precede the `rm` by a millisecond, and an `rm` can stall. Not built |
| The process group | A script and all its commands share one. Not built |
| The removing process: a hash of the boot ID, its ID and its start time | Chosen. It also holds across a restart of the daemon |

By default the restore takes only the removals of the process that removed the directory or, for an existing directory, of the last removing process. It prints how many it has left, and `--within` restores those too.
The cost is two reads of `/proc` on another thread for each `unlink` and `rmdir`.

That still revived the journal if one process committed and then removed the tree itself, and a database that kept running was the last removing process of its directory.
A recursive removal lists what it removes, whereas a journal comes and goes unlisted. So the mount marks a file that the creating thread removes before any listing, and the restore skips it.
A program that removes its own files by name, and then their directory, lists nothing, so there they do return. Testing for an open descriptor of the directory was rejected: some libraries close it before they remove.

What remains: callers that the daemon cannot see in `/proc`, the entries of 0.5.0, and a journal of the removing process itself that some listing has had.
`tests/reproductions/trash_restore_rolls_back_sqlite_commit.py` shows the bug, also with `CASE=content` and `CASE=process`.
