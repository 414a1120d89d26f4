# KB118: `--min-hold-time 30s` got a healthy writer evicted

**Found by** two independent tests, of access control and of the client's data path, run by models.

**Effect.** The first reader of a file got its writer evicted, and the buffered writes were lost.

**Cause.** The client did not report the hold time as progress, so the shard took the revoke for stuck.

**Fix.** It reports it. The reader waits for the configured time.

**Cost.** None.

**Test.** `min_hold_time_evicts_writer.py`.
