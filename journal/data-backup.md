# Backups with data

## Problem

A [backup of the metadata](metadata-backup.md) names chunks, and keeps none. Undoing one `rm -rf` meant restoring the whole cluster, and a file whose chunks had
been collected then gave `EIO`. The loss of a site lost every byte.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Keeping the chunks of the view | `collection pause`: 40 TB at 1 GB/s is 11 hours of the farm's garbage. A logged table of every chunk that leaves the index keeps just as much, unless each new chunk is stamped too, and needs paced erasure and a logged expiry | Two sets in the leader's memory: chunks that are new since the view, and older ones that lost their last reference |
| A change of leader | Replicating the sets | The hold ends. If a chunk is missing afterwards, the backup takes a new view, and copies only the difference |
| Restore | Rewriting the records keeps inode numbers and clones, but needs unused shards, as many as before, and no mount. A path would need a second implementation | An ordinary client, for a path and for everything |
| Visibility | Writing in place shows short files | A private directory, and a rename |
| Metadata | The export's pages end at positions, so one new file changes all later ones | Pages that end at keys, stored as blobs. The manifest's first keys let a restore search them with a bounded cache |
| Excluding a second writer | A lock in the root shard ends with its leader. Timestamps in lock objects compare two machines' clocks | Lock objects and a heartbeat, which costs 15 s after a kill |
| S3 client | The AWS SDK is not in Debian 12 | libcurl, which signs the requests |

The sets use the table of chunks by copyset, because it changes only at a first and a last reference; the table of counts would need a read for each write.

A pack is named by its index. Without the index's nonce, a pruning that follows an interrupted one could write a pack under the name of one that it is about to remove.

## What failed

- Three simulated tests found no hold. They started the backup while the new cluster was still transferring leaderships. They now let it settle first.
- A restore that resumed at once failed with `EEXIST`: the dead one's `mkdir` arrived between the lookup and the create. It now creates first.
- The first test of a leader change passed without a hold. It now counts the held chunks before the crash.

## Measurements

One run each, with 4 shards and 3 data servers on three cores of a machine at a load average of 70 to 120. The file system had 1,000,000 files of 100 bytes and one of 400 MiB, all random, and the target was a local directory.

| Command | Wall time, s | CPU time of the command, s | Its memory, MB |
|---|--:|--:|--:|
| First backup, 553 MB | 13.3 | 4.4 | 205 |
| Second backup after one changed file, 0.2 MB, with pruning | 8.6 | 2.3 | 68 |
| Verify, from the page cache | 0.7 | 0.9 | 110 |
| Restore of the large file | 1.3 | 1.0 | 481 |
| Restore of everything into a new cluster | 248 | 111 | 1,242 |

A restore of small files is limited by its requests: a create, a commit and a change of attributes for each. Terabytes were not measured. One process copies everything, and reads one index for each pack at its start.
