# Credits instead of drops and resends

## Problem

On 547 machines, the shards evicted at least 19,799 sessions of running clients at a sixth of the required load, while one shard's thread used 3% of a core.
Every sign of lateness caused more work. After 200 ms a renewal went to all replicas. After 500 ms without a reply a client renewed and resent its lookups,
and each renewal made the leader resend the events in flight. The leader dropped excess lookups, which came back.

## Telling a loss from a delay

TCP loses nothing on a live connection, but a full queue and the simulator do. So both sides number their messages within an *attachment*, and only a gap
starts a new one. The client asks for a new attachment with a counter of its own. Echoing the leader's ID instead was rejected on paper: with a round trip above
the renewal interval, every renewal would carry an outdated ID and cause a resend.

## Two credits

A window alone cannot protect the packet queues in front of a shard: 3,000 sessions with the smallest window still have thousands of packets in flight, ahead of
Raft's heartbeats. So the leader also sets a send interval. It cannot see those queues, but its confirmations pass through them, so their duration is the signal.
The interval is proportional to that delay. An integrating controller was rejected, because a constant delay with another cause would drive it to its maximum.

## Steps in the simulator

`farm_simulation --clients 150 --servers 3 --shards 3 --cost-factor 20 --rate 30 --burst-rate 900 --concurrency 8`, one run each, before name filters.
The burst lasted 60 s in the first two rows and 20 s in the others.

| | Ready, s | Opens per second in the burst | Lapsed leases | Evictions, summed over three replicas |
|---|---:|---:|---:|---:|
| Drops and resends | 80 | 25 | | 366 |
| Credits, attachments and one connection per server | 30.5 | 100 | 1,369 | 0 |
| [Reused confirmations](renewals.md#confirmations) | 30.5 | 102 | 779 | 0 |
| The four changes below, measured together | 12.4 | 332 | 0 | 0 |

A count of the messages by type showed that the first version still fed its own overload:

1. A budget of six probes seemed small. At the onset, all clients spent it within two seconds: 1,801 renewals per second instead of 225. It is now two, and a paced client sends none.
2. A client polled for the topology until a server called its copy current, which an overloaded server cannot confirm: up to 366 polls per second. It now polls once per demand.
3. The interval was capped at 2 ms per session, which was too little for slow servers.
4. Raft sent about 1,000 messages per second. Commands are now spaced by up to 50 ms while commits are slow.

Queries were exempt from both credits at first, because each has a waiting caller. One outstanding query per client still caused elections, so they now keep the interval too.

## One hot shard

`capfs bench opens --clients 3000` on 8 shards begins with 1.6 million logged lookups in one directory. The table has the time until the last client is ready,
on an idle 32-core machine that also runs the clients. No finished run lapsed a lease.

| Response to a long queue | Three runs, s |
|---|---|
| Shrink the windows | 57, 52, 52 |
| Raise the interval first, and smooth it | 41, 43, 42 |

With windows of 2, each lookup had its own message, and sending took 64% of the hot loop against 23% for applying. Requests that wait for the interval share a message.
The shard was then half idle. On a busy machine its commits took over 100 ms with at most 2,048 lookups in flight, and both credits shrank at once.

At 027ce43, each client also synced its `sessions` file whenever a session opened, on the disk of the Raft logs. The first 12 s had up to 24% of I/O wait.
A reboot invalidates that file, so it is no longer synced. The gain is not isolated: the one run before took 57 s, but its host withheld 430 CPU-seconds.

The send interval then stayed near 900 ms while the queue's wait was near 200 ms, so pacing seemed too strong. That guess was wrong. These are single runs
without the sync, timed from the command's start to the end of the lookups. Rows with a divisor also let the queue reach 1 s before the windows shrink.

| Input to the interval | Typical interval, ms | Ready, s | With twice the pipeline: a cost of 16,384 or 200 ms |
|---|---:|---:|---:|
| Unchanged | 900 | 36 | |
| An eighth of the queue's wait | 300 | 42 | 34 |
| That, and a quarter of the confirmation's delay | 200 | 43 | 39 |

Shorter intervals probably split a client's 16 lookups into more messages. So pacing is unchanged. The pipeline's cost limit is now 16,384, but it keeps
the limit of 100 ms, which bounds the delay of renewals.

The hot leader's profile on a busy machine is flat: about 35% applying, of which a third is the index of holders, 13% receiving and 10% sending events.
Sending retained events without parsing them needs a change to `SessionEvents`, because protobuf's lite runtime hides unknown fields. That was not done.
A larger gain needs fewer logged steps: each directory costs a client one on the parent's shard and, if it is on another shard, one there.

[Bulk grants](subdirectory-prefetch.md) later removed those steps. Until then the target of 30 s was missed: 8dfe8b7 was ready after 42.3 and 38.5 s, with no eviction until then. The host withheld up to 29% of the CPU time in those two runs
and almost none in the second table's, so the larger cost limit has no confirmed gain. Lapses before readiness were not counted separately.

The second run continued into the load, which saturated the machine. It completed 48,281 of 60,000 opens per second at a p99 of 22.5 s, with 23,345 lapsed leases and
579 lost sessions. The benchmark also lost 50 clients.

## Evicting later

A renewal echoes the leader's clock plus the time since the last response, so the leader knows an upper bound of its delay, with no synchronized clocks.

| Rule for stopping the lease clock | Verdict |
|---|---|
| While credits are withheld | Rejected: a dead holder would delay others by three leases under any sustained load |
| While many sessions are silent | Only if all are. A dead rack looks the same |
| While a tenth of the renewals that arrive are late by 30% of the lease | Chosen |

At three times the peak rate, pacing keeps renewals prompt, so the clock runs: a dead holder delayed a reader by at most 11 s in 12 of 12 seeds. When
renewals really were late, a dead holder cost up to three leases, until [a watermark](failover-under-overload.md#dead-holders) told it from a running client.

A session's requests are held, not dropped, from one lease of real time after its last renewal. At first a batch whose requests were all held was still proposed.
That empty command advanced the replicas' clocks but not that of the simulator's reference state, which one seed in 650 reported.

## Starved clients

On another idle 32-core machine, the same command was ready after 30.3 s, with about 40% of the CPU time idle. The first lease lapsed 9 s into the load.
About 2,200 threads were then runnable. The clients' loops took 57% of the CPU time, network threads 25%, and each shard under 2%. Of the 31 lost sessions, 14 were ended by clients
that had found themselves paused for a whole lease, and the other 17 by eviction. So here the clients starve, not the servers: the open-loop load queues work on the loop
that also renews. Only 22% of the failed lookups were answered locally, which adds to the load.

We blamed the client's loop, and planned a priority for renewals in it. Timestamps showed otherwise. With 200 clients on two busy cores at 30,000 opens per second, a renewal's timer was 0.7 s late at the 99th percentile,
but its frame then waited 4.4 s for the network thread. Those few threads ran the callbacks of 50 clients [inline](inline-dispatch.md), and the leaders' windows allowed half a million replies to wait for them.

| One run each, 15 s | Completed opens per second | Lapsed leases | Renewal's round trip: median; p99, s |
|---|---:|---:|---|
| Before | 9,829 | 3,237 | 3.2; 5.6 |
| A local window, and no inline callbacks on a slow thread | 18,993 | 103 | 0.27; 3.8 |
| And 64 allocator arenas instead of 4 | 24,753 | 0 | 0.25; 2.4 |

The local window halves when an answer takes 500 ms longer than the leader's pacing explains. Without that exception, an overloaded leader would get the small messages that [the first table](#one-hot-shard) rejects.

The last row explains the pauses of a whole lease: with 100 runnable threads per core, one that is preempted with an arena's lock stops the others for seconds. Only the benchmark has many clients in a process,
so it now gives each its own arena. With 3,000 clients on 32 idle cores at 300,000 opens per second, 4 arenas gave 11,039 lapses and 141 lost sessions, and 64 gave 364 and none.
An arena for each client did less than we expected: 4,839 lapses and 18 lost sessions on a noisier host, against 450 and none with 64 arenas as well. The network threads still share four.
So leases still lapse when the clients get about twice the load that their CPUs can handle. A priority for renewals within the loop remains untried.

### The 50 lost clients

A process of the benchmark has 50 clients. A scaled-down run failed two reads with `needs bits=0x3, held_bits=0x13`: the lease had expired between `can_use()` and `FillToken::issue()`, in one callback.
Three other callers took that result's value unchecked, which aborts the process, and probably did so then. The simulator's clock stands still within a callback, so no seed could find it.
`issue()` no longer reads the clock, and `PreemptionTest` makes the lease expire at each reading of the clock in turn.
