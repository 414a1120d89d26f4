# KB745: a second kill fails a synced mapped file

**Found by** an independent test, run by a model. A daemon was killed, and its successor within 0.5 s. A mapped file without an unsynced change gave `EIO` or `SIGBUS`.

**Cause.** The list of synced files existed only in `watchdog.lock`, which the successor overwrote before it had closed the old session.

| Option | Assessment |
|---|---|
| Keep the list in the restart state | Misses a mount without `--restart` that is killed, or stopped, during its start |
| Copy the whole list into each later record | It would never end, and a restored cluster can reuse a session ID |
| **Copy the entries whose session is still in the record of unclosed sessions** | Chosen. Each names its session, so it stays true |

**Cost.** The record of a running mount in `watchdog.lock` has further words, which older programs ignore.

**Test.** `second_kill_fails_synced_mapping.py`.
