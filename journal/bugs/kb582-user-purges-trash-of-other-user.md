# KB582: a user purges another user's trash by `rmdir` and `trash purge`

**Found by** an independent test, run by a model.

**Symptom.** User 1002 removed the directory of user 1001, which had mode 0700 and only trash entries, and purged it. The entries, with 7 days left, were gone.

**Cause.** The check before a purge skipped nested trash entries, because their removal had been permitted. That holds for an expiry, but an explicit purge ends their retention, which needs rights of its own.

**Fix.** `EXPIRE` stores its user as the entry's `purger`. The check then uses that user for the whole tree, and each nested trash entry needs what its direct purge needs: the user has removed or owns it, and may write its directory.

| Option | Result |
|---|---|
| Postpone the purge to the latest nested expiry | `trash purge` would wait for days, also for the user's own `rm -rf`. Not built |
| Replace the stored remover by the purging user, as for refused trees before | A refusal would hide the entry from its real remover, and keep it forever. Not built |
| **A separate `purger`, and the old expiry in `retention_end_ns`** | Chosen. A refusal puts the expiry back, and the remover's rights apply at that time |

**Cost.** The owner of a tree that root has removed can no longer purge it if it contains something that the owner could not remove.

**Tests.** `user_purges_trash_of_other_user.py`, `TrashTest.PurgeNeedsTheRightsForNestedTrashEntries`.
