# The trash and recursive removal

`rm -r` removed 720 files per second and `expire` 2,000, and nothing undid either. The targets were a removal in 0.1 s for a tree of any size, and a purge of 20,000 small files per second.
[The protocol](../docs/protocol/trash.md) has the result. The rejected options were reasoned about and not built.

## Where a removed entry goes

| Option | Result |
|---|---|
| A hidden directory for the cluster or for each shard | An `unlink` under a retention becomes a move between directories. Subtree certificates lose the ancestry, each entry needs its old path, and `rm -rf` leaves a flat list |
| A hidden name in the entry's own directory | Chosen. An `unlink` stays one request, `rm -rf` keeps the tree's shape, and `fsck` and the metadata backup did not change |

## Keeping the purge inside its tree

A process with a descriptor in a removed tree could rename a directory out while the purge works in it.

| Option | Result |
|---|---|
| `required_path` in each removal | The reason for `expire`'s 2,000 files per second: each removal is a transaction that reads the root shard |
| Mark each directory as condemned, from the top | A missing permission must undo the marks, and a late call of an old leader then hits live files |
| Refuse moves of directories across the tree's border, check all permissions first, and make the claim final | Chosen. Each move of a directory also reads the source's ancestors. A refused tree stays whole, unlike after `rm -r` |

## Measurements

32 cores shared with compilers, so all figures are loaded and from single runs. 3 metadata servers, 4 shards and 4 mounts on a tmpfs; directories of 1,000 files of 100 bytes, of which the mounts still cached up to 200,000.

| Version | Files | Load | `capfs remove`, three times, in s | Purged files per second | Server CPU per file, in µs |
|---|--:|--:|---|--:|--:|
| First | 1,000,000 | 97 | 0.96, 0.08, 0.09 | 13,700 | 95 |
| First, under `perf` | 320,000 | 56 | 0.34, 0.08 | 18,000 | 114 |
| With both changes below | 818,000 | 152 | 0.09, 0.10, 0.06 | 14,100 | 69 |

- The first removal spent 0.26 of its 0.34 s in the command's system time: a successful `rmdir` frees all dentries of the tree, under the parent's lock. The daemon now reports the success as an error.
  The next lookup of that name pays instead, without the lock: the following restore took 1.03 s.
- Half of the purge's CPU time went into waiters: each acknowledged revoke examined all 128 inodes of a lock. Pinned files now go in groups of 16. The other change does not affect the last column.
- The purge misses its target under that load. No idle run exists.

A restore after `rm -rf` takes one transaction for each entry, and was not timed on a large tree.

## Wrong guesses

- Copying the retention at `mkdir` seemed enough: [KB481](bugs/kb481-moved-tree-lacks-retention.md).
- An `ioctl` that removes would bypass the kernel's checks, such as that of a read-only mount. So `capfs remove` only announces its `rmdir`. `restore` and `purge` have no such call.
