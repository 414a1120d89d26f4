# KB575: a backup without its lock damaged the target

**Found by** two independent tests, run by models. A paused `create` wrote a manifest whose packs the next one had pruned. A DELETE that was repeated for 30 s removed a pack that the next backup had reused.

**Cause.** The lock was checked once before each change, and the stores have no fencing.

**Fix.** Checking before each attempt, which is now done, only narrows the race: a process can stop after the check, and a request can be delayed. So late changes are made harmless.
A writer announces a manifest or the removal of a pack with an empty object, and checks its lock afterwards. Whoever takes the lock over therefore lists the announcement. It cancels a manifest that is still absent, and references no announced pack.

| Option | Result |
|---|---|
| Check the lock again after the manifest, and remove that | The next writer may already count it among its kept backups, and a killed writer removes nothing. Not built |
| Let the next writer execute announced removals | An announcement can itself be late, and name a pack that is in use again. So the pruning copies its used blobs first |
| Conditional requests | Not every S3 store has them, and they cannot depend on another object. Not built |

**Cost.** Two more requests for each manifest and each removed pack, and a read of the lock for each change. A cancellation stays as an empty object. The format is now 4, so that 0.5.0 prunes no such target.

**Tests.** `paused_backup_writes_manifest_without_lock.py`, `late_delete_damages_next_backup.py`, and `DataBackupTest.LateChangeOfAFailedWriterDamagesNoBackup`, which delays each single change past the next backup.
