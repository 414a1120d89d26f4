# A change ends with its call

## Problem

A run of the history checker found a write that took effect 39 s after the watchdog had failed it. The first fix passed a predicate to writes, truncations and
`fallocate`. Every other change had the same fault. In a test, eight kinds of change failed with `EIO`, and all eight took effect afterwards. So did the changes of a killed
process, after its exit.

## Options

| Option | Outcome |
|---|---|
| A predicate as a parameter of each operation | The first fix, in commit 0d46859. Each new operation can forget it, and it misses a request that a shard already has |
| Destroy the handler's coroutine | Not built. The client's operations keep counters and reply handlers that refer to their frames |
| End the session | Not built. It drops the shard's waiters, but also every buffered write of the mount |
| **A cancellation that awaited tasks inherit** | Built. The router sets it for each request, and the session checks it for each change that it sends |

A change can wait in four places:

| Place | Rule |
|---|---|
| In the client, for a lease, a credit or a capability | It is checked after the last wait. The changes that the client applies itself, and lock requests, have the same check |
| In the request stream, unsent or to be resent | It is sent as a `Refusal`. Removing it would leave a gap in the sequence |
| On the shard, as a waiter or an undecided transaction | `CancelChange` removes it |
| On the network, or in a stopped server's socket | Nothing can recall it, so the caller waits |

For the last row, the watchdog no longer fails a change of names, attributes or locks. None of these blocks its invalidation. It forwards the resent request, and the daemon sends `EIO` after
the original handler has ended. A killed caller waits for at most 3 s, because it could otherwise not be killed during an outage. After that, a request that was
already on its way can still execute, just before its `CancelChange`.
