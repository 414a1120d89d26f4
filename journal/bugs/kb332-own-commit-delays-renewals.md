# KB332: a writer's own commit delayed its renewals until it was evicted

**Found by** a fault test on shaped links, run by a model.

**Causes.** There were five, and each showed once the previous one was removed.

| Cause | Fix |
|---|---|
| Renewals shared a connection with commits of up to 768 KiB, and cannot overtake the bytes in a socket | A copy on a second connection, if a renewal is late while its connection is transferring |
| A connection without a frame for 8 s was replaced, and a query that timed out was repeated, so a slow transfer never ended | Neither happens while the kernel shows progress (`Transport::is_transferring`) |
| A revoke or its acknowledgement waited behind a transfer, and the session counted as stuck | The renewal reports both as progressing |
| Hedges of 1 MiB per second exceeded the link's rate | No hedge while transfers with two servers advance |
| TCP filled a deep queue, which all connections share | `QueueDelayLimiter` paces a connection whose round trip exceeds 1 s |

The copy only extends the lease. If it moved the attachment, the streams would restart and send the commit again.

| Rejected option | Reason |
|---|---|
| Commits of at most 32 KiB | Passed 3 of 3 runs, but costs round trips, and covers neither many files nor large replies |
| A permanent connection for renewals | It doubles a server's connections and handshakes |
| A second connection whenever a renewal is late | A slow leader would get a handshake from every client, as in [connection storms](../connection-storms.md) |
| Guessing a transfer from recent bursts of 32 KiB | Built first. It missed the first large reply, and `TCP_INFO` needs no guess |
| One send window for all connections | Not built: it needs polling on fast links, and a dead server would occupy it |

**Numbers.** `inline_commit_delays_renewals.py` on a loaded machine. The link needs 33 s at 5 Mbit/s, and 60 s at 1 Mbit/s. One run each, unless stated.

| Version | 5 Mbit/s, queue of 100 packets | 1 Mbit/s, queue of 1,000 packets |
|---|---|---|
| 0.4.0 | 3 lapses, eviction | |
| Second connection only | No eviction in 7 runs, but 3 reads over 120 s | |
| With hedges, and a first limiter | 97 s, 58 MB sent, 25 hedges | 6 lapses, queue up to 9 s, unfinished after 150 s |
| All fixes | 36 s, 21 MB sent, no hedge or lapse | 91 s, queue of 1 s, 1 lapse, no eviction |

The replaced connection was the suspect for the slow reads, but at 5 Mbit/s the hedges were their cause.
The first limiter raised the rate while the smoothed round trip was low, which lags by many seconds, and dropped the limit after each chunk.
The lapse in the last row preceded a lower threshold for the second connection, 5% of the lease instead of 10%. With it, one run of the upload and one of a download at 1 Mbit/s had no lapse.

**Cost.** One more connection for each affected client and server. A connection that sends 4 KiB at once makes two system calls every 250 ms. That was not measured.

**Limits.** Each new connection sends 10 packets before any delay is measured, and a paced one may send 2 KiB/s. If the metadata servers are behind the same
link, those bytes alone can outlast a lease below about 0.5 Mbit/s (calculated for 32 uploads). Other programs' traffic is not limited.
