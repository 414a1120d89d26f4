# KB14: A restore depended on two clocks and on the rate of IDs

**Found by:** a reading of the journal, by a model.

**How it showed:** In a simulated restore whose clock is only a few microseconds past the backup's, a new file got the inode number of one that was
created after the backup.

**Cause:** The counters rose by the difference of two machines' clocks, at 250,000 IDs per second.

**Fix:** The rule of [KB102](kb102-ids-after-restore.md). The first restore skips over 10^13 IDs whatever the clocks' difference. A data server
accepts a further restore only with a later time, so IDs can repeat after a second restore only if a shard has assigned over 62,500
for each second between the two. A read names the digest of its chunk, and clients and caches are fenced by incarnation, so even that gives no wrong byte.

A restore also undid later revocations. It now merges the copies of the list that the data servers keep, and warns of each server that does not answer.
If none answers, the procedure still has the operator revoke them again.

**Cost:** See KB102.

**Test:** `BackupTest.RestoreWithASlowClockReusesNoId`. `restore_undoes_revocation.py`.
