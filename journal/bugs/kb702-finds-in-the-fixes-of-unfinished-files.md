# KB702, KB703, KB705, KB707: faults in the fixes of unfinished files

**Found by** an independent test of [KB559's](kb559-dead-creator-seals-truncated-file.md) and [KB560's](kb560-recovery-leaves-zeros.md) fixes, run by a model. KB702 was a regression, and 0.5.0 has the others.

| ID | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| KB702 | After an `fsync` of its directory, a recovery accepted a presized output as zeros | That call flushes no file, but recorded its holes as synced | Only a call that has flushed the file records them | `directory_sync_accepts_holes_of_buffered_file.py` |
| KB703 | The unwritten half of a dead creator's presized write-once file read as zeros | Only the end of the file became incomplete | The range starts at the first unsynced hole. An `OPEN` file has no other reader, so a revoke accepts none of its holes | `dead_creator_leaves_zeros_in_presized_file.py` |
| KB705 | `SIGTERM` or a restart failed a write, the job exited, and its close sealed the prefix | The close was reported as usual | After a change that the shutdown has refused, no close is reported. Before a successor fails an inherited write, it makes the file incomplete. That left 3 of 8 files sealed, whose handles had already failed, so it inherits no such file | `terminated_daemon_seals_half_written_file.py` and its variant |
| KB707 | A write that waited across the end of the session gave `EPERM` | The new session's refusal came before the check for a loss | The loss is checked first | `evicted_write_once_creator_gets_eperm.py`, a race |

`ENOSPC` and `EDQUOT` do not make the file incomplete: a job can free space and finish it. A job that gives up, or is killed, closes its file like one that has finished, and no file system can tell the two apart.
