# KB725: the early purge takes open files, which frees nothing

An independent test, run by a model, left 4 MiB missing, with three images of 16 MiB in the trash, two of them open. One open image was purged each minute, and the shortage stayed.
An open file keeps its chunks as an orphan, but each round measured the same shortage and took the next entry.

| Option | Result |
|---|---|
| Skip pinned files | A pin may be only a cached inode, so recent trees would never go. Not built |
| Ask the holders whether they have the file open | Needs a new message. Not built |
| Count all orphans as freed | A job's unlinked scratch file would stop the early purge. Not built |
| Count the purged files that are still orphans as freed | Chosen |

Each leader remembers those files, and adds their bytes to the `purging_bytes` of its first page of candidates. So the entries that go are the same as if no file were open.
The cost: the space returns only at the last close, and the servers can fill up until then.

What remains: the oldest entry goes although it is open. A new leader has forgotten the files, and a file on another shard than its directory is not counted, so in those cases a further entry can go.
`tests/reproductions/early_purge_takes_open_files.py` and `TrashTest.PurgedFileThatIsOpenCountsAgainstTheShortage` show the bug.
