# The kernel caches no directory entries

## Problem

Invalidating a directory entry takes the parent's lock in the kernel. A local create or rename holds that lock while it waits for
the server, which may be waiting for this client's acknowledgement.

## Options

1. Entry timeout 0. Every path component costs a LOOKUP, and a GETATTR for the permission check. Nothing needs invalidating.
2. Long timeouts, with invalidation by name, and the mount-wide epoch notification when that blocks. Both detach mounts below the
   directory and make `getcwd` fail until the next lookup, and each lapsed lease would do that to every directory. A cached entry
   also outlives the client's own unanswered `unlink`, after which another client can create the name again without a revoke.
3. Short timeouts that a revoke waits out. The timeout starts when the requester processes the reply, so no wait is long enough.

Only option 1 was built. One Python thread, a cached 4 KiB file, three runs each, on a 32-core virtual machine with a load
average of 79 from other jobs:

| Calls per second | File in the root | Three directories deep |
|---|---|---|
| `stat` | 14,225; 6,248; 8,082 | 6,668; 5,907; 6,061 |
| `open`, `read`, `close` | 8,504; 10,701; 12,701 | 3,088; 3,544; 5,572 |
| `open` for writing, `close` | 5,124; 1,761; 2,110 | 1,281; 1,001; 1,548 |

An open for writing walks the path twice, because it moves to a private node.

## Choice

Option 1. The farm needs 20 opens per second per worker. A build that calls `stat` on many deep paths will notice the cost, and
option 2 for directories alone is the next thing to measure.
