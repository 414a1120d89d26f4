# KB612: outages outlast their cause

Found by an independent test, run by a model, with 3,000 clients on separate machines; see [the report](../farm-faults.md). After 8 s without the data servers, reads waited up to 159 s.
After 8 s without the metadata servers, the shards had no leader for 30 to 53 s.

Except in the last section, the figures are from one machine that other builds saturated, with 1,200 clients. The restart itself added 4 to 8 s to each outage.

## Data servers

The returning servers were overloaded by the clients' probes and connections, so this part is [KB611](kb611-data-server-overload-does-not-end.md).

| `data_server_outage_outlasts_its_cause.py` | Longest call | Leaders of shard 0 |
|---|---|--:|
| 0.5.0 | The benchmark had not finished after 65 s | 6 |
| With the fix | 18.0 s | 1 |

## Metadata servers: no leader

A replica that restarts opens its last snapshot and applies the log after it, and a leader serves only once that is done. A snapshot followed each 64 MiB of log, however long
that took to apply, and all replicas of a server replay at once. Nothing is logged meanwhile, which is why the logs showed only deferred handshakes.

In 5 s of the wait, the threads of the shards used 13.2 of 15.4 core-seconds, and the profile showed the state machine. The handshakes used 1.0.
The report's servers had 8 replicas each on about two free cores. That they spent their time in the same way is an inference.

A replica now also takes a snapshot once applying its log has taken 500 ms, and twice as long as the last snapshot, but at most every 5 s.

| `metadata_outage_outlasts_its_cause.py` | Until each shard has a leader | Longest call | Lost sessions |
|---|--:|--:|--:|
| 0.5.0, three runs | 8.1 to 10.9 s | 31 to 49 s | 0, 206 and 1,108 |
| Snapshots by time, four runs | 0.5 to 1.1 s | 31 to 33 s | 39 to 261 |
| Also the fix below | 0.3 s | 24 s | 0 |

| Guess or option | Result |
|---|---|
| The servers' connections wait in the accept queue behind the clients | The queues held up to 922 connections, for about a second |
| The servers' handshakes are deferred like those of workers | The sampled ones took up to 1.6 s, without a deferral |
| A lower threshold in bytes | Not built. Bytes predict the time badly: a lookup with siblings is small and slow, and a symbolic link is large and fast |
| Serving before the replay has ended | Not possible: the capabilities are in that log |

**Cost.** A busy shard takes a snapshot every 5 s, each with a flush of the memtable. Its effect on the highest rate is not measured. A shard that was saturated until the power loss
still replays for up to 5 s, and one whose snapshot takes long, for twice that time.

## Metadata servers: evictions

The script also showed evictions of healthy clients, 15 s after each election. The leader kept a session whose handshake it deferred, but counted the wait of its revoke from the start of the term.
So the first renewal of a client that connected after more than a lease was refused as stuck. CPU starvation of the clients, and a handshake that timed out after 20 s, were wrong guesses;
a log of the lease at each eviction showed a recent contact and no renewal.

The time for an answer now starts again while the session has no connection and the server has a backlog of handshakes. Such a session's lease was already extended, so no waiter is delayed further by a dead client.
`SlowHandshakeTest.RevokeForAClientWhoseHandshakeIsDeferredDoesNotMakeItStuck` has 258 evictions without the fix, and the mutation is `count-backlog-as-stuck`.

## On an idle machine

Each script ran once with ea352f3 on an otherwise idle 32-core machine, and passed, with no wrong or failed operation. 0.5.0 did not run there.

| Outage of 8 s | Restart | Longest call | Other figures |
|---|--:|--:|---|
| Data servers | 2.7 s | 19.6 s | One leader of shard 0, and no server marked down after its return |
| Metadata servers | 4.3 s | 21.2 s | Each shard had a leader after 1.3 s; 8 elections; no lost session |
