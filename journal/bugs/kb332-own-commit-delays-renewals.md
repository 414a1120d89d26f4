# KB332: a writer's own commit delayed its renewals until it was evicted

**Found by** a fault test on shaped links, run by a model.

**Cause.** Renewals shared a connection with commits of up to 768 KiB, and cannot overtake the bytes in a socket.

| Option | Judgement |
|---|---|
| Commits of at most 32 KiB | Passed 3 of 3 runs, but costs round trips, and covers neither many files nor large replies |
| A permanent connection for renewals | Not built: it doubles a server's connections and handshakes |
| A second connection whenever a renewal is late | Not built: a slow leader would get a handshake from every client, as in [connection storms](../connection-storms.md) |
| **A second connection if a renewal is late and the client's own traffic can explain it** | Chosen |

The copy only extends the lease. If it moved the attachment, the streams would restart and send the commit again.

**Numbers.** On a loaded machine, `inline_commit_delays_renewals.py` gave 3 lapses and an eviction with 0.4.0 at 5 and at 4 Mbit/s, one run each.
With the fix, 7 runs at 5 Mbit/s gave neither, and `fsync` succeeded. But in 3 of them the read exceeded its 120 s, so the script remains an expected failure.
That cause was not found; the third limit below is the suspect. At the original 10 Mbit/s, 0.4.0 passed one run, so the script uses 5.

**Cost.** One more connection for each affected client and server, which stays open, and one more message per round while renewals are late.
Each frame of an outgoing connection reads the loop's clock; that was not measured.

**Limits, read from the code.**

- The copy shares the link's queue with all other traffic, so it does not help if that queue holds seconds of data.
- A revoke, or its acknowledgement, that waits behind other frames for a whole lease still makes the session stuck.
- A connection that delivers no frame for about 8 s is still replaced, and its requests are sent again.
- The first large message of events after two quiet minutes opens no second connection.
