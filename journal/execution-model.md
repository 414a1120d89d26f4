# One event loop per component, with injected I/O

## Problem

The simulator must run the real metadata, data and client logic from a seed. The client also has long operations with many
waits: a write may wait for a lease, a grant, memory and an intent, and each wait may invalidate the others.

## Options

Only the last was built, so this comparison has no numbers of ours.

| Option | For | Against |
|---|---|---|
| State machines that return actions, everywhere | Trivially deterministic | A flush with compaction becomes many explicit states, each with its own reaction to a revoke |
| Threads and locks, with a deterministic scheduler for tests | Uses all cores | Every check of a capability races with the revoke. The scheduler is a project of its own |
| Asio's `awaitable` on a simulated executor | No coroutine type of ours | Asio in every protocol file costs seconds of compile time each, and a simulated crash must unwind Asio's frames |
| A small `Task` type over `EventLoop`, `Disk` and `Transport` interfaces | Sequential code, no locks; a crash destroys the frames | One core per loop for the logic; about 400 lines of ours |

## Choice

Raft and the file state machine are plain state machines, because they are replicated and model-checked. Everything else
uses the last option. Two rules make it safe:

- A waiter resumes in a later callback, never inside the call that wakes it. So no function is re-entered.
- Whatever must be ordered with the next event of a session runs in the reply handler, not in the resumed coroutine.
  Otherwise a revoke in the same batch could be processed before the name or extent that it revokes is installed.

Chunk data is not copied on the loop: hashing, TLS, disk I/O and the copies to and from the kernel run on other threads, and
the loop moves reference-counted buffers.

The first 32 client scenario tests, several of which span multiple leases, ran in 3.7 s on one core.
