# Failover and dead holders on overloaded servers

## Problem

A failover took 0.73 s on idle servers. At three times the peak rate of [simulated servers](simulated-costs.md), the longest open after a leader's power loss took 5.2 s, against 1.3 s before it.
A holder that died with the leader delayed others by 13.3 to 14.0 s, and by up to three leases while renewals were late.

A trace of the queues and of the messages by type, with 150 clients and three servers, showed no single cause:

- Each host had a queue of about 60 ms. A round trip passes four queues, and an election needs three round trips, so it ended after 1.5 s.
- Each client then asked every replica, waited for a confirmation, and resent its requests: about 600 ms of work for a host that another shard already saturated.
- The new leader had no mean commit time, and sent 278 appends in 200 ms.
- A crash was worse than a power loss: 5.0 to 8.2 s, with up to 150 lapsed leases. All clients saw the reset together, and searched during the election.

Below, *failover* is the time from the death until the last client has completed a cold lookup on that shard.

## What failed

| Attempt | Result |
|---|---|
| A client delays its other paced requests when an answer is overdue | 2.3 to 3.4 s in 8 seeds. At a send interval above 1 s, most clients notice only after the election |
| Also when a leader announces itself, with delayed searches | 1.7 to 2.3 s, and up to 3.9 s after a crash |
| A limit of 100 ms on a new leader's baseline round trip | No gain: 1.0 to 1.4 s with it, 1.1 to 1.6 s without. Removed |
| Twice the pacing gain above 100 ms | The dead holder's delay became 10.6 to 11.0 s instead of 10.1 to 10.8 s, in 12 seeds. Removed |

The followers learn of the death first, so they now tell the clients. That costs one packet per client, and is limited to once per lease, because a false alarm adds load.

## What each change gains

A crash of the root shard's leader, a holder and 5% of the clients. Each row omits one change; four seeds, so differences below 0.3 s are noise.

| Omitted | Failover, s |
|---|---|
| Nothing | 1.0 to 1.4 |
| Clients of a large shard wait for the announcement before they search | 2.2 to 4.4 |
| Mounts delay their long poll for revocations, which also fails for all at once | 1.2 to 3.1 |
| Paced requests to the server's other shards are suspended | 1.3 to 2.9 |
| That suspension starts after three missing heartbeats, not only after the election | 1.1 to 2.6 |
| A new leader confirms before it announces itself, and renewals reuse that | 0.9 to 2.3 |
| The renewal carries the outstanding requests | 1.3 to 1.9 |
| Clients ask only the announced replica | 1.3 to 1.7 |
| Commands are spaced by the age of the oldest one | 1.1 to 1.7 |
| The first election timeout is 500 to 600 ms instead of 500 to 900 | 1.0 to 1.4 |
| A slow confirmation counts for pacing as long as it lasted | 1.1 to 1.5 |

The last row matters after the failover. Slow confirmations are rare, and each interval without one counted as an empty queue. Without it, the dead holder cost 10.9 to 12.7 s instead of 10.2 to 11.9 s.
The shorter election timeout shows on idle servers: 524 to 602 ms in five rounds of `capfs bench failover`, against a worst round of 834 ms before.

The suspension has a price. The longest open of any shard was 2.8 to 3.6 s in 12 seeds, while the overload alone caused up to 2.2 s. An unpaced shard is not suspended.

## Dead holders

A server cannot ask whether it has drained a connection, because the queues of an overloaded host are in front of the socket. But a renewal carries a lower bound of its sending time.
Once one arrives that was sent well after a session's next renewal was due, that renewal is not in a shared queue. It may still be in a retransmission, so only a session that blocks others is evicted
on this evidence. The others keep their three leases.

A new leader restarted every lease. But each old lease began before a confirmation, a quorum received that confirmation's heartbeat, and one of that quorum has voted for the new leader.
So votes now carry the ticks since the voter's last contact with a leader, and the smallest count bounds the age of every lease. Without this, the delay was 11.6 to 12.9 s.
The age is limited to a fifth of the lease, or a long outage would evict running clients.

## Limits

The bound of a lease plus 1 s is for one request, and its margin is the commit time. The test's conflicting operation changed three times:

| Operation | Result |
|---|---|
| A truncation | Above 11 s in 3 of 16 runs, up to 12.2 s. It probably needs a second paced request |
| A change of the modification time, as in the table above | 11.9 s in 1 of 4 runs. The cause was not established |
| A removal at the time of the deaths | 10.1 to 10.9 s in 32 runs. But it also revoked the directory from 139 clients, and one failover took 2.4 s |
| A removal 2 s later, timed from the deaths | In [the documentation](../docs/failures.md#on-overloaded-servers) |

The queues still oscillate between 0 and 300 ms, with a period of several seconds. A controller that keeps them short would widen both margins.
