# KB823: a mount returned old attributes during its own change

**Narrowed.** Found by an independent test, run by a model. During a `utime` or `chown`, an `fstat` on another mount saw the new value, and a later one on the changing mount the old value: in 1 to 3% of the pairs.

**Cause.** The changing session keeps `kCache`, so the client answers from its cache until the reply arrives. The kernel's cache, which was the first suspect, was already invalidated for `SETATTR`.
`link` (78 of 2,475 pairs) and `setxattr` (67 of 1,807) had the same fault.

**Fix.** `RunningChanges` has each running `SETATTR`, `SETXATTR`, `REMOVEXATTR` and `LINK` by node. `GETATTR`, `GETXATTR` and `LISTXATTR` wait for those that had begun before them.
The changing caller holds the node's inode lock, so no waiter holds it, and a revoke that needs it is delayed no further. The wait ends when a killed caller has released that lock. The daemon's own requests do not wait.

| Rejected option | Reason |
|---|---|
| Wait in `Client::get_attributes` | A truncation and the size synchronization call it when `kCache` is usable, and rely on no wait. The change can wait for a revoke, that for dirty pages, and those for the truncation |
| Ask the shard during a change | The same cycle, if the request queues behind the change |
| Wait until no change runs | A loop of changes would starve `stat` |

**Cost.** A `stat` waits for a concurrent change of its file on the same mount, also through an outage. Other calls add one lookup in a map.

**Open.** A `rename` shows the fault in the change times of the file and its directory, in 6 to 9% of the pairs. By the code, so do a removal's link count and the times of any changed parent.
The same wait was not built for them. A directory's `GETATTR` is part of each path walk, so it would serialize a mount's work in one directory, and the kernel holds the directory's lock during some.
A reply with the lower link count could overtake the reply to `unlink`, after which the kernel decrements the count again. To try: wait only where `needs_directory_times` is set, and for the child of a rename.

**Tests.** `own_attribute_change_is_seen_late.py` has 0 of about 2,300 pairs in each of its four cases. `own_rename_is_seen_late.py` is an expected failure.
