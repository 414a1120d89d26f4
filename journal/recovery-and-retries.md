# What a job finds after a worker's death

## Problem

In 0.1.0, `rm -f out/*; make` failed after a death during batched creates, and `capfs recover; make` accepted empty outputs. Workers die every day.
The options were compared against real commands by reasoning, and only the chosen ones were built.

## Absent names in a directory with lost creates

The shard cannot know the lost names, so every absent name failed with `EIO`. The kernel sends the same lookup before a read, an unlink and a create.

| Option | Result |
|---|---|
| A marker that `*` matches | `rm -f *.o` and `make clean` leave it |
| `EIO` until the first removal | `rm -f program *.o` fails at `program`, which was never built |
| `EIO` only for an `open` without `O_CREAT` | Fails a compiler's search of its include path |
| Absent names appear as incomplete files | Fails `mkdir` and `O_EXCL`, and shows `make` files that never existed |
| `write()` waits for its create | Loses no name with data, but restores the round trip that [batching](batched-creates.md) removed |
| `ENOENT`, and the marker stays until a name is added | Built first. Another client's `open` with `O_CREAT` gave the lost file as empty, and any unrelated create let the directory be published without it |
| `ENOENT`, and the marker stays until an entry is removed and then a name is added | Chosen |

A read of a lost file still fails, and the state equals the one after `recover`. A copy or rename of the directory fails at the marker. The price is that a
probe for a single lost name, such as `test -f`, says that it is absent.

Removing the marker at the first unlink would fail `rm -r`, which has already listed it. So a removal followed by a new name indicates a retry.
A directory with only the marker has nothing to remove and counts as cleaned, except for a client that survived its eviction: its `tar` would continue and hide the loss.
All of this is in the client, so a log of 0.1.0 replays with the same results.

## recover

[KB8](bugs/kb008-recover-removes-synced-file.md) has since ended the removal that this section describes.

A file has no saved data if it has no extent and its whole size may be lost. That includes an output opened with `O_TRUNC`, and one that a linker has only sized, which
would have become zeros. It also includes a file that was synced while empty, which the shard cannot tell from these. The daemon removes it with the conditional removal of
`capfs expire`, because an `unlink` by the command could hit the output of a retry.

A partly saved output is as dangerous as an empty one, but may also be a log with synced data. So it stays and gets the modification time 1 s after 1970. `capfs expire` also
compares the change time, and keeps it. A cleaner that compares only modification times does not.

## stat of an incomplete file

An error would be the strictest answer. But `rm`, `rm -r` and `git clean` call `lstat` first, and the permission check of `open(O_TRUNC)` sends the same request, so no ordinary
command could remove or replace the file. The size is no wrong result: no reader can reach an end of file or a lost byte under it.

The modification time was one. After a lost overwrite, both size and time equalled those of the old version, so `rsync` or a bytecode cache kept its copy
of the old bytes without a read. The eviction now sets the time. That changes the result of a logged command, so it applies from format version 3 on.
