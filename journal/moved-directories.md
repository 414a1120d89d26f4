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

## Cost of that design

A process whose working directory another mount moves to a new parent keeps working in it, but its `..` and `getcwd` keep the old parent. Before,
they did so only until some process on the mount looked the new path up. A move through the process's own mount updates both at once.

## Following the move

A wrong `..` makes `rm -r ../build` remove the wrong directory, so that cost was a fault.

| Option | Outcome |
|---|---|
| Return the same node to applications | The first design above: `ESTALE` |
| A node for each parent | The second: a wrong `..` for ever |
| Hold every GETATTR of a moved directory until its dentry has moved | Not built. `rename` sends GETATTR while it holds the mutex that the move needs |
| **The daemon's own walk moves the dentry, and only path walks wait for it** | Built |

`link_path_walk()` checks a directory's permissions before it follows `..`, and holds no lock then. The revoke has invalidated the attributes, so a GETATTR arrives, and
the caller's kernel stack tells it from the others. The daemon walks to a temporary name in the new parent and answers with the old node, until `__d_unalias()` gets
both locks. A lookup of the real name then needs no lock. The real name cannot be used at once, because `d_alloc_parallel()` would make the walk wait for an application's
lookup of it, which waits for the walk.

`getcwd` cannot be exact. It only follows `d_parent`, so the daemon cannot delay it. The revoke comes before the move is decided, and nothing waits for this client
afterwards. The only refusal is to unhash the dentry at each revoke and each release of a capability, and `d_invalidate()` also detaches every mount below it. So the
daemon follows the move in the background, starting 5 ms after the revoke.

### Wrong guess: a node stays usable

The four-mount stress hung near the end of 100,000 operations: one walk failed with `ENOENT` for ever, in a directory that existed. We concluded that the kernel had
set `S_DEAD` on it. `rmdir` looks its victim up before it sends the request, and another client can exchange the directory in between. A node that may have been at a removed
name is now never returned again, and the wait fails with `EIO` after 30,000 attempts. A descriptor of the dead node stays dead. A conditional removal would avoid that, but
its refusal would be `ESTALE`, which can occur twice in one call. RMDIR and RENAME also name no node, so the condition would be a guess among the nodes that may be at the name.
