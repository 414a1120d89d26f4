# KB559: a dead creator's write-once file was sealed half-written

**Found by** an independent test, run by a model. A job wrote 2 of 4 MiB, and its daemon was killed, paused or evicted. A waiting `cp` exited with 0.

**Cause.** The end of a session marked only write intents. After an `fsync` or a periodic write-back there is none, so the next reader sealed the prefix.

**Fix.** From namespace format 7 on, the end of a session makes the end of each of its `OPEN` files incomplete, unless a successor has inherited it. The same mistake was in backups, whose export now does that too.
A surviving creator gets `EIO` instead of `EPERM`, and its `syncfs` reports the loss.

The close is now something that can be lost. It was posted without a reply, and a shutdown dropped what was not yet logged. So the `CloseReport` has a reply, `syncfs` and the shutdown wait for it, and an unanswered one counts as a loss.

| Option | Result |
|---|---|
| Mark the file at the seal, if it is `OPEN` without a holder | Would also catch files from before the upgrade. But 0.5.0 could drop the close of a whole file at an unmount, and stored data must open whole. Not built |
| Mark the whole file | Hides synced bytes needlessly. Not built |

**Cost.** One reply for each write-once file. If a worker dies within a round trip after the `close` of a synced file, that file needs `capfs recover`.

**Tests.** `dead_creator_seals_truncated_file.py` with its three variants, `WriteOnceTest.SyncedPrefixOfDeadCreatorIsIncomplete` and the three tests after it, `DataBackupTest.OpenWriteOnceFileIsIncomplete`,
and the mutation `seal-prefix-of-dead-creator`. `UntrackedWriteTest.EvictionAfterEndKeepsFileAndModificationTime` asserted the seal of an open file, and now closes it first.
