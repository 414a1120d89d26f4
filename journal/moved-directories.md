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

### Callers without a readable stack

A caller whose stack was unreadable counted as no path walk, and got the old parent at the first attempt of a test. Now only a complete stack without `link_path_walk`, on a kernel that
has that symbol, exempts a caller from the wait. Any other caller waits, and may hold the lock that the move needs. After 1 s it gets `ESTALE`, so the kernel releases its locks and starts again with a
path walk. The fence after the end of a session has the same rule. If another call blocks the move for longer, such a caller can see that error.

### Wrong guess: a node stays usable

The four-mount stress hung near the end of 100,000 operations: one walk failed with `ENOENT` for ever, in a directory that existed. We concluded that the kernel had
set `S_DEAD` on it. `rmdir` looks its victim up before it sends the request, and another client can exchange the directory in between. A node that may have been at a removed
name is now never returned again, and the wait fails with `EIO` after 30,000 attempts.

## Conditional removals

A descriptor of the dead node still failed every lookup. We had rejected a conditional removal, because its refusal is `ESTALE`, which the kernel absorbs only once, and because RMDIR names no node.
Both objections fall if the repetition needs no condition. Its lookup gets a private node, under the parent's lock, so nobody has the inode open that the kernel marks as dead. The first
attempt is conditional on the only node at the name, or is refused if there may be several.

The first version still returned `ESTALE`, after 1,681 operations of the four-mount stress: the entry cache also refuses a rename once, and each refusal assumed that it was the only one.
Both names now stay uncached between the attempts, and the repetition is always admitted.
One more `ESTALE` came after 178,789 operations. We inferred that the destination's name occurred in both paths, so that its lookups exceeded the record's limit of two. With a limit of eight,
500,000 operations had none, and 4,280 repetitions, most because several nodes might have been at the name. A repetition whose parent was replaced meanwhile still counts as a first attempt.

A file gets no `S_DEAD`, only a decremented link count. The test of the same race passes without a condition, because the daemon raises that count ([hard links](hard-links.md)).
By the code, it raises the wrong one if the exchange falls between the kernel's LOOKUP and its UNLINK. `linkat` through a descriptor would then fail until the next `stat` or lookup. That was not reproduced.

## `getcwd`

`sys_getcwd` takes only the RCU lock, tests `d_unlinked()` of the working directory and follows `d_parent`. No daemon can delay it. It can only unhash or move dentries beforehand.

| Way | Result |
|---|---|
| Refuse: unhash the moved directory | Tried with a lookup of the old path, which calls `d_invalidate()`. In a subdirectory, `getcwd` still returned the old path, and a tmpfs below it was detached |
| Follow in the background, from 5 ms after the revoke | 0.2.0 |
| The mover waits until the holders have followed | Deadlock, ended by a timeout, if two mounts rename at once |
| **The same, but a holder whose own rename is waiting acknowledges early** | Built |

The wait needs no new state on the shard. Before it acknowledges the revoke, a holder asks for the directory's capability, behind the rename. So it is a holder again when the mover
revokes once more, now with the new name. That name also saves each holder a listing of the new parent. The daemon's walk uses the real name, and changes to a temporary one only if an application's lookup arrives first.

One mount moves a directory between two parents, and after each return another reads the path of its descriptor. Development cluster on disk, 32 shared cores at a load average of 40 to 95, three alternating runs:

| | Wrong paths of 200 | Median rename, ms | Both mounts rename: wrong of 40 | Median rename, ms |
|---|---|---|---|---|
| Background | 154; 126; 183 | 18.9; 16.0; 16.1 | 37; 37; 30 | 16; 17; 17 |
| The mover always waits, one run | 0 | 21.7 | 20 | 1,024 |
| **Early acknowledgement** | 0; 0; 0 | 20.7; 21.4; 20.0 | 20; 22; 20 | 30; 33; 29 |

The deadlock is the kernel's. `__d_unalias()` needs `s_vfs_rename_mutex` and the old parent's lock, and a local `rename` holds both until its reply. So of two mounts that move each other's directories, one
rename must return before the other mount can follow. A paused or partitioned mount cannot follow either.

Keeping the capability of every directory that the kernel knows was not built: one `find` would fill the client's table. Instead the daemon scans `/proc/PID/cwd` half a second after it has lost a directory's
capability or a session. It follows each working directory, which acquires the capabilities along its path again.
