# Directories that another client has moved

## Problem

Threads on three mounts made random `mkdir`, `rmdir`, `rename`, `stat`, `readdir` and create calls in one tree of depth three, and 1 to 2%
of the calls failed with `ESTALE`. The first suspects were the cross-shard transactions and the pins of removed directories, because
`kStaleInode` maps to that errno. Both guesses were wrong. Four seconds each, on four shards:

| Threads per mount | Renames | Calls | `ESTALE` |
|---|---|---|---|
| 4 | yes | 3,060 | 26, in every kind of call |
| 1 | yes | 1,827 | 1, in `rename` |
| 4 | no | 6,952 | 0 |

So it needs a move by another mount and a concurrent call on the same mount. That fits the kernel's `d_splice_alias`. A directory inode has one
dentry. When a lookup returns the inode under another parent, the kernel must move that dentry, and only tries to lock the mount's rename mutex
and the old parent. If either is held, the lookup fails with `ESTALE`, and the path walk is repeated once. On a network file system, both locks
are held for a round trip.

The explanation predicts a failure without any concurrency, because `rename` looks its source up while it holds that mutex. It does fail: open a
directory, move it on another mount, and move it again on the first. That is now
`ShardedMountTest.DirectoryThatAnotherMountHasMovedCanBeMovedAgain`.

## Options

| Option | Assessment |
|---|---|
| A new node only for the repeated walk | Not built. The kernel creates the error itself, so the daemon cannot tell a repeated walk from a first one, nor where the dentry is afterwards |
| Invalidate the old dentry first | Not built. An open descriptor or a working directory keeps the dentry, and the invalidation needs the old parent's lock |
| **A node for each pair of directory and parent node** | The kernel never has a dentry to move. A move within one parent keeps the node, because the kernel needs no further lock for it |

The same workload for 10 s, with four threads per mount: 98 of 11,859 calls failed before, and 0 of 9,837 after.

## Cost

A process whose working directory another mount moves to a new parent keeps working in it, but its `..` and `getcwd` keep the old parent. Before,
they did so only until some process on the mount looked the new path up. A move through the process's own mount updates both at once.
