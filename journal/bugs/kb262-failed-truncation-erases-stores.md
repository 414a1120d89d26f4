# KB262: a failed truncation erased later stores to a mapping

**Found by:** An independent test, run by a model.

**Symptom:** In a metadata outage beyond the lease, `ftruncate` of a file with dirty mapped pages failed with `EINTR`. It took effect after the outage, and erased stores that followed the error. The same happened to the truncation of a killed process.

**Cause:** The kernel writes no page back during a truncation, and the pages must go when the lease lapses. So the daemon failed the call, although its commit was sent.
A store to a cached page sends no request, so it cannot wait for the answer as the writes of [KB256](kb256-killed-truncation-erases-write.md) do.

**Fix:** The truncation of a file with mapped ranges has two steps.

| Interrupted during | Result |
|---|---|
| The commit of an intent for the truncated range | `EINTR`. The truncation is never sent |
| The commit of the truncation, which also withdraws that intent | Success. The client applies it at once, and other operations wait for the answer. If the session ends first, the intent makes the range incomplete, as for a buffered write |

**Cost:** One more round trip for such a truncation. If the client is evicted between the steps, the file needs `capfs recover` beyond its mapped ranges too.

**Limit:** If the reply cannot be prepared within 250 ms of the interruption, or the watchdog fails the call of a stalled daemon, the caller gets `EIO`, and the outcome is unknown.

**Failed attempt:** An earlier fix, which was never merged, restarted the caller's system call. The repeated truncation ran twice and erased a synced write (KB267), and a repeated `open(O_TRUNC)` emptied a second file after a rename (KB269).
The one restart that exists, for a split page, has neither fault (read from the code): it precedes the commit, and never applies to `open`.

**Tests:** `failed_truncation_erases_mapped_stores.py`, `CancelledTruncationTest.*`.
