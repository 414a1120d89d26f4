# KB194: the watchdog waited for a slow daemon beyond its eviction

**Found by** an independent test of the watchdog's fixes, run by a model. The first fix of KB114 caused it; no release has it.

**Effect.** With 800 MiB of dirty mapped pages, a partition, and a daemon that ran for 2 of every 52 ms, loads returned old bytes for up to 4 s.

**Cause.** The watchdog failed no request while the daemon received dirty pages at 16 MB/s, for up to three leases. That assumed that failing the pages would
remove them no sooner. The assumption was never measured, and was wrong: its eight threads are much faster than a slow daemon.

| Rule for the wait | Runs with old bytes | KB114's script |
|---|---|---|
| 256 MiB/s, for at most a tenth of the lease | 1 of 3 | Failed 1 of 3 |
| 128 MiB/s since the lapse, for at most a lease | 3 of 6 | Passed 3 of 3 |
| No wait | 0 of 11 | Failed 2 of 2; passed 2 of 2 with 200 MiB |

**Fix.** The wait is removed. **Cost.** KB114 is open again for large mappings: a reported loss is better than old bytes.

**Test.** `slow_daemon_keeps_old_dirty_pages.py`.
