# KB105: a file on another shard than its name could not be removed from full servers

Found by an independent test of the client, run by a model. `unlink` hung, and so did a later `truncate`.

**Cause.** The transaction revokes the remover's own write bits, and that flush waited for the space that the removal would free.

**Fix.** `RemovalMonitor` watches a removal or a replacing rename that has run for 1 s. If it waits for such a flush, and no
handle, link or other client reaches the file, the buffered writes are discarded. Otherwise the removal is cancelled after 5 s and
fails with `ENOSPC`; the writer can then truncate or close the file.

**Cost.** If the removal is interrupted after the discard, the file stays, marked as incomplete. The next `syncfs` reports the
discarded writes.

**Tests.** `moved_file_cannot_be_removed_on_full_servers.py`, `ShardedFullServersTest`.

**Rejected.** Exempting the remover's session on the file's shard would leave its cached link count stale, because only the
coordinator replies.
