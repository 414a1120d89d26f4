# KB820: `capfs clone` on the writer's mount published half of an open write-once file

**Found by** an independent test, run by a model. It had been seen once before, without an explanation. The command exited with 0, and other mounts read the clone as a finished file.

**Cause.** The command relied on its `open` to wait for the writer, but only another session's open waits.

**Fix.** The ioctl that returns the data version also reports an unsealed write-once file that has a writable handle on this mount, or an unfinished spool. `get_data_version` repeats it until that ends.
The command reads each version before and after the copy, so it also detects a file that is reopened meanwhile.

| Rejected option | Reason |
|---|---|
| Fail at once | The kernel reports a close after `close` has returned, so `cp` followed by `capfs clone` could fail |
| Wait without a limit | The writer can be the caller, as with a job's log in the cloned tree. The command fails after 30 s instead |
| Test the cached state `OPEN` | The creator's cached state can be older than the shard's |

**Cost.** Such a clone now waits or fails. The source is still not sealed on its creator's mount, which may reopen it; the clone keeps the closed version.

**Test.** `clone_publishes_open_write_once_file.py`, for a file, a tree and a spooled file. The failure after 30 s has no test.
