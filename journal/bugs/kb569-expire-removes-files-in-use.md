# KB569: `expire --unused-for` removed files that were just read

**Found by** an independent test, run by a model. After a leader's restart, `--unused-for 7d` removed 5,503 of 20,000 files that were 30 days old and had been read 23 s before. Under 7,400 opens per second it removed all of 1,000.

**Cause.** A missing record meant "unused". The leader confirmed a report before it logged it, checked only 2,560 inodes per second, and dropped the rest on overflow or at the end of its term.
The same held for an open file between two reports of a minute, a killed client, a client's own overflow, and the files of a release that recorded no uses.

**Fix.** A shard gives `expire` a time after which a file was certainly not used, and [each missed use](../../docs/protocol/uses.md#missed-uses) raises it. A report is confirmed after its log entry, so the backlog stays with the client.
`expire` asks every mount for its pending uses and open files, in place of a sleep of 1 s. `--max-size` never selects what was used after the command's start.

| Option | Result |
|---|---|
| One "lost until" time for the shard, raised at each leader change, overflow and client crash | With one crash a week, `--unused-for 7d` would never remove a file. Kept only as the fallback |
| Write the use times of a crashed client's files in its `EndSession` step | Up to a million inode writes before the waiters of its revokes continue. Not built: the leader logs them afterwards, and the fallback covers the interval |
| Count every cached file as used | A long-running mount caches what `find` has visited, so nothing would expire. Used only for a client that ends without a report |
| Recognize a mount by its `mount_id` | A wrong guess: backups and `expire` have one too. A session now states `reports_uses` |

Only the fix was run; the other results are estimates.

**Cost.** A shard logs up to 20,000 uses per second instead of 2,560. `expire` waits up to a lease for a dead client, and costs each mount two reports for every 1,024 files or 32 trees.
After an upgrade or a restore, `--unused-for D` removes nothing for `D`. A crash makes the client's cached files young.

**Left.** A client that uses a file, drops it from its cache and is killed, all before its next report, loses that use. Keeping such files cached would let a backlog exhaust the pin limit, and fail opens; that was not built.
A file that is opened between its check and its removal is restored from the trash; without that step, the test lost 16 of about 100. With `--no-trash` it is gone, although the program can still read it.

**Tests.** `expire_removes_files_in_use.py` (both triggers, and it now also expects an unused file to go), `expire_counts_unreported_uses.py` (five cases), `expire_loses_concurrent_use.py`, `FileUseTest` and `UseLossesTest`.
