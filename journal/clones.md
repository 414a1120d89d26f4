# Clones

## Problem

A farm derives each job's image from a golden one. A copy of 4 GB passed the client twice, and took its space again. The target was 0.3 s, without a transfer or space.
[The protocol](../docs/protocol/clones.md) has the rules.

The roofline is the extent map: 4,096 segment records and as many counts. One command may write about 340 segments (KB333), so a clone needs 13 dependent log commits.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who counts references? | The chunk's shard, for its own files only | Chosen. The count and the segment change in one log entry, and collection, repair and the data servers are unchanged |
| | Several shards | Each overwrite of a clone would be a transaction |
| | A shared, immutable map | Constant time, but every read, truncation and backup would follow a chain of maps |
| What keeps the source constant? | Its `data_version`, compared in the log | Chosen |
| | The source's bits, held until the reply | Two opposite copies deadlock, and the log does not know unlogged grants |
| Which destinations? | Only ranges at or after the end of file | Chosen. A step then erases no visible segment, and the kernel has no page to invalidate |
| How does an inode reach the source's shard? | A directory on that shard, and a rename | Chosen. Neither the create nor the sealing of write-once files changes. It costs three transactions |
| | A cross-shard create of a regular file | One transaction, but its reply has no bits, no intent and no creator |
| `cp` between shards? | Recipes that copy a whole chunk | Chosen. The destination exists before `copy_file_range`, so it cannot share |
| One point in time for a tree? | Compare all versions after the walk | Chosen. It blocks no writer, and needs no pins. A tree that always changes cannot be cloned |
| | Hold the shared bits of the tree | A revoke restarts it too, and the pin limit bounds the tree |

Only the chosen options were built.

## Measurements

Two shards on one machine with a load of 190 on 32 cores, over loopback, with the state on a tmpfs. The copies include an `fsync`.

| Case | Before | After |
|---|--:|--:|
| `capfs clone` of 4 GiB within a directory, three runs | | 0.22, 0.20, 0.20 s |
| The same into a directory of the other shard | | 0.35, 0.28, 0.27 s |
| Space that those six clones added | | 0 |
| `cp` of 512 MiB within a directory | 4.0 s | 0.08 s |
| The same between shards | 2.8 s | 0.84 s |
| A tree of 1,000 files of 1 to 100 kB: `cp -a`; `capfs clone` | | 6.8; 6.7 s |
| `git init`, `add`, `commit` and `status` of 1,000 files: on the mount; in a cloned ext4 image; on a tmpfs | | 17; 1.4; 0.36 s |

The image's figure includes the first fetch of its blocks. npm was not measured.

## Costs and limits

- Each chunk that enters or leaves a segment costs one more point read of the store.
- A tree is cloned one entry at a time, with a few round trips each. Small files are no faster than with `cp -a`; parallel directories are the next step.
- The limit of 64 KiB, below which the kernel copies, is an estimate: a copy on the servers waits for a commit, and a buffered write does not.
- A duplicated chunk has no piece list, because the client never sees its bytes. A reader of a later version fetches it whole.
- Peers serve a chunk by inode and offset, so readers of different clones do not serve each other.
