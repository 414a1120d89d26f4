# The event loop runs on the thread that brings the work

## Problem

Protocol logic is single-threaded, but its input comes from network, FUSE and disk threads. Waking a sleeping thread costs tens
of microseconds on a virtual machine, more than most handlers take.

## Options

1. Always hand the callback to the loop's thread.
2. Treat the loop as a lock. A caller of `dispatch()` that finds it idle runs the callback, and those that it posts, itself. After
   200 µs it passes the rest to the loop's thread. Completions of offloaded work do the same.
3. Do the socket I/O on the loop's thread. Not built: encryption would limit a whole client or shard to one core.

`rpc_benchmark`, three alternating rounds on a shared 32-core AMD EPYC virtual machine:

| | Option 1 | Option 2 |
|---|---|---|
| Empty call, median round trip, µs | 241, 267, 390 | 96, 91, 105 |
| 64 KiB reply, median round trip, µs | 339, 458, 403 | 168, 179, 205 |
| 128 callers, thousand calls/s | 375, 325, 306 | 331, 396, 331 |
| 128 callers, cores used | 2.9, 2.8, 3.1 | 2.1, 1.6, 2.0 |
| 1 MiB replies, GB/s | 1.46, 1.52, 1.20 | 1.48, 1.60, 1.38 |

## Choice

Option 2. A round trip needs two wake-ups instead of six: the reply is queued by the thread that will also send it. Throughput is
the same with a third less CPU. To reproduce option 1, pass `may_run_inline=false` everywhere in `system_event_loop.cc`.

The costs: successive callbacks run on different threads, so they cannot use thread-local state, and one slow callback delays the
other connections of the network thread that runs it. The 200 µs bound was not tuned.

Cancelling a timer leaves the timer descriptor armed. Nearly every timer is a call timeout that is cancelled, so this trades one
early wake-up per timeout period for two system calls per call.
