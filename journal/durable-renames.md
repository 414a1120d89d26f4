# The rename of a directory saves what is below it

## Problem

Jobs fill a staging directory and publish it by `rename`. In 0.1.0 that saved only the directory itself, so a worker that died just afterwards left
incomplete files under the published name. The options were compared by reasoning, and only the chosen one was built.

## Which files to flush

| Option | Result |
|---|---|
| Walk the tree and take the shared bits of each file | Also covers other clients' writes, but takes time in proportion to the tree, under the kernel's rename lock |
| Ask every shard for the intents below the directory | Files have no parent pointer, and each ancestor may be on another shard |
| Flush every file of this client | Correct, but an unrelated 4 GB image delays the rename |
| Flush every file that is not provably outside | Chosen |

The proof needs no message: all links of the file are cached, and the client holds `kName` on each ancestor up to its root. A hard link on another shard
or a released ancestor only costs a needless flush. For a file with a writable mapping the client gives up `kBuffer`, because nothing else removes
mapped pages from the intent. The rename of a single file had the same gap.

## Writes that were lost earlier

If the session ends between the write and the rename, nothing is left to flush, and the shard checks only the moved inode. Remembering the lost files'
parents does not work: cached names end with the session, and others may move the files. So the client remembers up to 65,536 inode IDs. Only while one of them is still
incomplete does a rename list its tree to look for them.

The shard keeps the losses of the mount's [earlier daemons](bugs/kb021-rename-misses-losses.md). Losses of other clients do not fail the rename. So `mv out out.old` on another worker works, unless `out` itself has lost
creates, and the files in it still fail reads.
