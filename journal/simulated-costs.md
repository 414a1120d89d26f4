# A simulated host has a finite capacity

## Problem

The simulator ran 10,000 clients without an error, while 3,000 real ones made 30 metadata servers evict at least 19,799 sessions. Packets and handshakes took no simulated time, so
resending was free, and no test could show a metastable failure.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| Charge each callback of an event loop | On the real servers a shard's loop used 3% of a core. A server could also detect such an overload from its late timers, which a real one cannot |
| A queue of packets that drops | It needs a model of TCP's retransmissions. To the application, a loss is a delay |
| One FIFO queue per host for packets and messages, and a second for handshakes | It has no fairness between connections, so Raft waits behind the clients. That is pessimistic |

A packet costs 20 µs in either direction, a received frame 20 µs more, and a handshake 1 ms and 10 packets. A frame without an answer within 40 ms causes an acknowledgement packet.
The first two values were chosen to match the 29,000 to 37,000 packets per second of a [saturated test machine](farm-load.md); the handshake's is an estimate. Handshakes get the idle time, or
at least a tenth. Keepalives are not modelled. The costs are off unless a test sets them, so existing seeds kept their event order.

## The collapse

`farm_simulation --servers 3 --concurrency 8 --duration 15s` with the session design of 0.1.0, one seed each. A cost factor of 20 makes the servers 20 times slower.

| Clients; shards; cost factor | Burst, opens/s | Ready, s | Handshakes; expired | Completed in the burst, opens/s | Lapsed leases | Lost sessions | Normal latency after, s |
|---|---|---:|---:|---:|---:|---:|---:|
| 150; 3; no costs | 900 for 60 s | 0.1 | | 896 | 0 | 0 | 0 |
| 150; 1; 20 | 900 for 60 s | 8.1 | 1,031; 108 | 62 | 1,050 | 0 | Not within the run |
| 150; 3; 20 | 900 for 60 s | 80 | 2,488; 752 | 25 | 4,243 | 122 | Not within the run |
| 3,000; 3; 1 | 18,000 for 20 s | 63.5 | 40,125; 11,329 | 269 | 28,632 | 792 | Not within the run |

Three shards completed less than one. The scaled-down run fails like the full one and takes seconds, so the tests in `tests/load/overload_test.cc` use it.
With [shared connections](shared-connections.md), admission and [credits](session-credits.md), but without name filters, the last two rows became 5.9 s and 344 opens per second, and
9.1 s and 9,306, with no lapsed lease.

## The load must be bounded

An open-loop load of three times the capacity for 60 s leaves a backlog of 120 s, whatever the server does. A real worker has a finite number of threads, so `--concurrency` skips
an operation while that many are running, and the report counts the skipped ones.

## What the model missed

- It counted at most 2 packets per second for an idle client on the root shard's server. The real server had about 2.1: a long poll for revocations costs about five packets, not three.
  Clients now poll every 30 s instead of 10 s, which gave 1.72.
- Bytes cost nothing, and the simulated farm turns sibling prefetch off. So it did not show [that collapse](farm-load.md#default-options-still-collapsed).
