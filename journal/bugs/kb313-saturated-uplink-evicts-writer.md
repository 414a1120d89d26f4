# KB313: A writer on a saturated link to the data servers is evicted

**Found by:** a simulated test, written by a model while it fixed KB311.

**How it showed:** A worker has buffered writes, 10 kB/s to the data servers, and a fast path to the metadata servers. Another worker reads the file.
After about 35 s the writer is evicted and loses the writes that no `fsync` had saved. The reader gets `EIO`.
Real processes show this behind a queue of 1,000 packets, which drops none. With a queue of 20 packets, one run of 75 s evicted nobody.

**Cause:** The rule of KB141 counts only replies. Pings and new connections wait behind the chunks for longer than their timeouts of 3 s and 5 s,
so every data server seems silent. With `kIsolationTimeout` set to an hour, the writes survive, but KB141 returns.

**Fix.** A server that acknowledges or sends chunk bytes does not count as silent for that rule. The other changes of [KB332](kb332-own-commit-delays-renewals.md)
keep the connection open and its queue short. A connection that is closed with unsent bytes is reset, so that the kernel does not keep sending them.

**Rejected.** Counting an established connection as progress would only postpone the eviction. In a run with real processes, no new connection was established,
and the last old ones were closed after 24 s.

**Tests:** `saturated_uplink_evicts_writer.py` and `SlowUploadTest.SaturatedLinksCauseNoEviction`, which were expected failures.
