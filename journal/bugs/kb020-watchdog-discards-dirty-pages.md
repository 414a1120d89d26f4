# KB20, KB114: the watchdog discarded dirty pages

**Symptom.** Stores to mappings gave `EIO` although their client was never evicted: after a stall of the daemon for 80% of the lease (KB20), and after a metadata outage with 5,000 mapped files (KB114).

**Cause.** An invalidation waits for each dirty page's WRITE. The watchdog received these requests, bytes included, and failed them.

## Options for the storage

| Option | Result |
|---|---|
| Forward the WRITE through the existing socket, and reply at once | The backlog is in the watchdog's heap, so the daemon cannot tell whether it has every page before an `fsync`. Not built |
| A shared anonymous array | The prototype. It never reused its space, and a failed page allocation would kill the watchdog |
| **A sparse memory file with two ascending offsets** | Chosen. It needs no wrap-around, a failed allocation is an error code, and the daemon punches out what it has taken |

## Options for the order

A resent WRITE has two copies. The one in the daemon may be handled long after the watchdog has answered the other, and after newer bytes.

| Option | Result |
|---|---|
| Drop each WRITE up to the highest resent number | A request that was being copied during the resend has a lower number and no second copy. Not built |
| The highest `unique` for each page | Orders no `write` and no truncation, and has no point at which it can be freed. Not built |
| **Reply first, and buffer the bytes only if the kernel takes the reply** | Chosen, for each WRITE that may have been resent. The event loop does both in one step |

A request that is resent twice keeps its `unique`, so the daemon's reply can succeed while the watchdog holds a copy. `PageSpool::ignore_request()` drops that copy.
The daemon now also executes a resent page WRITE that it receives itself; it used to fail it.

## Result

On 4 cores at a load average of about 100, one run each: `stalled_daemon_loses_mapped_stores` and `delayed_write_back_replaces_newer_page` failed before and pass now.
`outage_loses_stores_to_many_mappings` lost 0 of 5,000 files. A request costs three more atomic loads.

## What remains

- In `widely_mapped_file_outlasts_lease` with `CASE=outage`, the job still gets `SIGBUS` (KB222), because the watchdog fails the page READs that block it.
- A spooled page in a range that an answered `fallocate` may still zero counts as lost. `apply_late_zeroing()` needs the caller to wait for the WRITE.
- The simulator is unchanged: its kernel model already passed a paused client's dirty pages to that client.
