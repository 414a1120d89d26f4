# KB105: a file on another shard than its name could not be removed from full servers

Found by an independent test of the client, run by a model. `unlink` hung, and so did a later `truncate`.

**Cause.** The transaction revokes the remover's own write bits, and that flush waited for the space that the removal would free.

**Fix.** `RemovalMonitor` watches a removal or a replacing rename that has run for 1 s. If it waits for such a flush, the client,
which has suspended all its bits, permits the lock without its acknowledgement. The flush then treats the file like any removed
one. If an earlier revoke or lock prevents that, the removal fails with `ENOSPC` after 10 s, and the writer can truncate the file.

**Cost.** Such a removal takes a second.

**Tests.** `moved_file_cannot_be_removed_on_full_servers.py`, `ShardedFullServersTest`.

**Failed attempt.** The first version discarded the writes before the transaction was decided; see KB173.
