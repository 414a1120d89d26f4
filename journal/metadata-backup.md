# Backing up and restoring the metadata

## Problem

A shard that loses a majority of its disks loses the only record of which chunks form which file. Copies of
the state directories are no backup: they are from different moments, so a cross-shard rename can leave a
file in two directories or in none, and the restart rule distrusts old disks.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Content | Raft snapshots tie the backup to RocksDB and to the saved state's format, and contain sessions | Inodes, segments and entries |
| One moment on a shard | A RocksDB checkpoint needs a second implementation for the simulator | Keep the previous value of each changed key, in memory, up to 512 MiB |
| One tree across shards | Saving the transaction tables still needs a consistent cut. Retrying until no transaction ran never ends under load | Pause decisions for three round trips |
| Target | Rolling a live cluster back must undo capabilities and caches | Empty shards, with new incarnations |
| Chunks of the backup | Pinning them keeps every overwritten image for as long as the oldest backup | They are collected as usual, and their ranges fail with `EIO` |
| Chunks written later | Collecting them at once makes restoring the wrong backup final | Collection pauses until an administrator resumes it |

The pause is taken just before the decision, not at the start of a transaction. A transaction may wait a
whole flush for a revoke, but after its locks are granted it waits only for logs.

## IDs

The IDs that were assigned after the backup are unknown, but their chunks are still on the data servers. A
fixed jump fails when one backup is restored twice: both restores start at the same ID. So the jump is
proportional to the backup's age, at 250,000 IDs per second. Every counter then stays below one line over
time, whichever backups are restored in whichever order, provided that a shard's average rate is lower. A
safety margin on top would break that, because the margins of successive restores add up. A restore is
refused beyond half of the 47 bits, which is about nine years of summed ages.

That line does not hold when an older and then a newer backup are restored; [KB102](bugs/kb102-ids-after-restore.md) has the rule that replaced it.

A shard that was added after the backup has no saved counter. If the restored cluster lacked it and got it
again later, it would start at 1. So a data server refuses a restore with fewer shards than its disk has seen.

## Measurements

One run, with real processes on loopback and a tmpfs, at a load average near 75. A backup of 20,041 inodes in
three shards took 0.38 s and 1.7 MiB. Its restore took 1.95 s, including the formation of the empty cluster.
Larger namespaces were not measured.
