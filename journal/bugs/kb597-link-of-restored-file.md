# KB597: `link` of a restored file gives `ENOENT`

An independent test, run by a model, removed a file on a mount whose kernel also knew it under an earlier name. After `trash restore` and a truncation, the first `link` there failed, 5 times out of 5.
The kernel had kept the inode with a link count of 0, and the daemon makes it discard the attributes of a lookup while the size is uncertain.

| Option | Result |
|---|---|
| Keep the kernel's count above 0 at each removal into the trash | inotify would send no `IN_DELETE_SELF`. Not built |
| A flag on the node of a removed file | Has to outlast the daemon, and misses replacing renames. Not built |
| A lookup raises the count of a known inode that has been in the trash | Chosen |

The cost is one `statx` of the cached inode in each such lookup. `tests/reproductions/link_of_restored_file_gets_enoent.py` shows it.
