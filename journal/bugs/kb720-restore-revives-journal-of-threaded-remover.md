# KB720: a restore revives the journal of a process with several threads

An independent test, run by a model, committed with SQLite and removed the tree from the same process. The restore revived the journal if another thread had listed the directory or committed, or if an `ls` preceded the `rmdir`.
The mount compared thread IDs, and knew only the last lister. A directory that its remover seemed not to have listed returned with its temporary files.

| Option | Result |
|---|---|
| Record each listing process of each directory | Reads `/proc` for every listing, and needs a set in each node. Not built |
| Never restore a temporary file with a directory by default | Chosen. `rm -rf` creates nothing, so all that it removes still returns |

Directories no longer get the mark. A file gets it if its creating thread belongs to the removing process, which costs one `access` in `/proc` when the threads differ.
The cost: if a program removes its own files by name and then their directory, the restore returns the directory without them, and prints their count. `--within` returns them.

What remains is part of KB568: a journal has no mark if a listing on its mount has had it, if its creating thread has exited before the commit, or if the daemon was replaced in between. Closing the first two needs the option that was not built, also for each creation.
`tests/reproductions/restore_revives_journal_of_threaded_remover.py` shows the bug, also with `CASE=listing` and `CASE=commit`. `restore_revives_listed_journal.py` is an expected failure for the remainder.
