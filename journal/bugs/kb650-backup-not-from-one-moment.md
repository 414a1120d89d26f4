# KB650, KB681: a backup was not from one moment

**Found by** two independent tests, run by models. With 5% of the command's packets lost, a restored completion marker was 19 versions ahead of its output. With 20%, 7 of 30 backups had no checkpoint of some job.

**Cause.** The pause stopped only transactions, and each shard opened its view when its own Begin arrived. One retransmission separated the views by 200 ms.

**Fix.** At Begin, a leader stops proposing and waits until its commands are applied. It continues at Resume, which follows the last Begin. So all shards stand still at one moment. Renewals and unlogged lookups continue.
Stopping at the pause would deadlock, because a paused shard waits for its decided transactions on the others. Repeating a slow round would only have narrowed the fault.

**Cost.** Each backup delays changes for about two round trips of the command, and for up to 3 s if the command stalls or dies then.

**Tests.** `backup_is_not_from_one_moment.py` and `BackupTest.ChangeAfterTheFirstViewWaitsForTheLastView`.
