# RPC backpressure: queue by count, pause by bytes

## Problem

A server must bound what one connection can make it hold. But handlers block for long on purpose: 500 opens wait for one flush.
The lease renewals and revoke acknowledgements that end that wait may arrive on the same connection.

## Options

These were compared by reasoning and by the simulated tests in `tests/rpc/endpoint_test.cc`, not by measurement.

| At the handler limit | Consequence |
|---|---|
| Stop reading | TCP has one stream, so renewals stop too: blocked opens would get their own client evicted |
| Refuse with `kOverloaded` | every caller needs a retry loop, and arrival order is lost |
| Queue, and stop reading only at a byte limit | blocked requests are small, so about 100,000 fit in 64 MiB before reading stops |

## Choice

The third, with a separate handler limit for each priority. Chunk uploads reach the byte limit and get TCP backpressure; metadata
requests practically never do.

A reply that meets a full send queue waits, and no new handler of that priority starts meanwhile. Otherwise small read requests
could produce unbounded 1 MiB replies. The endpoint polls the queue every 1 to 32 ms, which avoids a "writable" event in both
transports. It costs no throughput, because 64 MiB take 40 ms to send at 1.6 GB/s.

A timeout does not close the connection, because a 50 ms hedged read would then fail every other call on it. The endpoint sends
a ping instead, and closes the connection only if that also gets no answer.

## Failure found by the tests

A `Semaphore` waiter that was cancelled at the head of the queue blocked the smaller waiters behind it until the next release,
which may never come while a permit is held for long. Its destruction now admits them.

## A budget for each host

Those limits were per connection, and one worker could open 32,768. Each could also hold 1,024 finished replies of 1 MiB that its peer never read.

| Key of a shared limit | Judgement |
|---|---|
| The certificate | All workers may share one |
| The session | A worker can open many, and reads need none |
| The process as a whole | One worker would pause everybody |
| **The source address** | Chosen |

3,000 clients on loopback, or behind NAT, are one address too. So the limits slow a host and do not disconnect it:

- The limit of 256 connections applies only once the server is half full. A fixed limit would have needed an exception for loopback and an option for NAT.
- At its memory budget, a host's connections stop reading. Each keeps 16 KiB, so renewals pass.

Two simpler designs failed on paper. Pausing wherever the budget runs out deadlocks, once unfinished frames hold all of it. Always finishing the current frame bounds nothing,
because its last TLS record can start the next frame. A frame is therefore charged in full between its prefix and its allocation, and then always read to its end.
The two directions have separate budgets, because queued requests would otherwise block the replies that release them.
