# Monitoring

## The problem

Every process had a prometheus-cpp registry, but only a mount could print it. Nothing measured how long a revoke takes, although that is why a job
waits, and the health of the data existed only as the answer to `capfs status`. An idle client must stay idle, and an HTTP port is new input.

## The HTTP server

| Option | Outcome |
|---|---|
| prometheus-cpp's exposer, on civetweb | Not built. It serves only metrics, so the status page would have needed a second server, with its own limits and `Host` check |
| Boost.Beast on the existing `TcpListener` | Chosen. One thread in `epoll_wait`, with no timer unless a connection is open |

On a `capfs dev up --metrics` cluster with 3 shards, at a load average of 69 on 32 cores. The CPU time is that of the `http` thread, from its
`schedstat`, over 200 scrapes.

| Process | Samples | Bytes | CPU time per scrape |
|---|---|---|---|
| Metadata server | 154 | 13,108 | 324 µs |
| Data server | 23 | 3,638 | 193 µs |
| Mount | 69 | 10,056 | 250 µs |

Without a scrape, a mount's `http` thread had no context switch in 20 s. Memory, CPU time, disk space and the certificate's expiry are sampled
by the scrape itself, for the same reason. A scrape never runs on an event loop, so it also works while one is stalled.

At the connection limit the oldest connection is closed, not the new one. Otherwise 64 idle sockets would blind the monitoring.

## Revoke wait

The state machine has no clock, and a client cannot report its own death, so the leader measures. It starts a timer when it applies the revoke, and stops
it when the acknowledgement arrives or the session ends. Comparing each changed session's revokes with the table after each command would have cost time in
proportion to the outstanding revokes; the acknowledgement names its revoke, which costs one lookup.

A histogram shows a revoke only once it has ended, which is too late for an alert. So a gauge has the age of the oldest one.

## Gauges of one leader

Only shard 0's leader knows the health of the data. A former leader must not go on reporting "0 lost chunks", or "4". Removing the series would leave
dangling references in the registry's users, so the gauges become NaN, which `max()` ignores and no comparison matches. They are updated from the failure
detector's callback, at most once a second: a timer of their own would have changed the schedule of every simulation seed.

The eviction count is replicated state, so a restarted replica counts from 0 up to the old total, and `increase()` would report all of them again. The rule
compares the maximum over the replicas with that of 10 minutes before, and its unit test has a restarting replica.

## What the tests found

- A mount whose `--name` was not valid UTF-8 never opened a session, and every operation on it waited: the field was a protobuf `string`. The
  test of the metric label passed all the same, because it needs no session. The browser test, which needs one, hung. The field is now `bytes`.
- A wrong guess in a test: reading 2 MiB of one repeated byte does not fetch 2 MiB from the servers. Its two chunks have one digest.
