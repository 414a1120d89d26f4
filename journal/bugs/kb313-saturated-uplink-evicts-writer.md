# KB313: A writer on a saturated link to the data servers is evicted (open)

**Found by:** a simulated test, written by a model while it fixed KB311.

**How it showed:** A worker has buffered writes, 10 kB/s to the data servers, and a fast path to the metadata servers. Another worker reads the file.
After about 35 s the writer is evicted and loses the writes that no `fsync` had saved. The reader gets `EIO`.
Real processes show this behind a queue of 1,000 packets, which drops none. With a queue of 20 packets, one run of 75 s evicted nobody.

**Cause:** The rule of KB141 counts only replies. Pings and new connections wait behind the chunks for longer than their timeouts of 3 s and 5 s,
so every data server seems silent. With `kIsolationTimeout` set to an hour, the writes survive, but KB141 returns.

**Not fixed.** Two changes were considered, and neither was implemented:

- Counting an established connection as progress would only postpone the eviction. In a run with real processes, no new connection was established,
  and the last old ones were closed after 24 s. The simulator hides this, because its handshakes bypass the queue of a link.
- Counting acknowledged bytes needs a new interface through the transport and the endpoint, and the endpoint's probe must then keep such a connection open.
  That changes failure detection for every connection, and there was no time to test it. A chunk of 1 MiB also needs over 100 s at this rate,
  more than `kDataCallTimeout`, so readers would wait until the link recovers.

**Tests:** `saturated_uplink_evicts_writer.py` and `SlowUploadTest.SaturatedLinksCauseNoEvictionExpectedFailure` are expected failures.
The other cases of `SlowUploadTest` show that the writes survive at 256 KiB/s, or if no other client waits for the file.
