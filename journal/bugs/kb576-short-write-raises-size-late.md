# KB576: a short write leaves a wrong size in the kernel

**Found by** an independent test, run by a model.

**Symptom.** A write of several requests slept in a page fault of its buffer while another mount truncated the file, and then ended short. A later `RWF_APPEND` record replaced synced bytes at offset 1,048,576,
and `sendfile` gave 4,096 bytes of a file of 100.

**Cause.** The daemon took a sleeping caller for one that had applied its reply, and lowered the kernel's size. But a write raises that size only when it ends, without a request, and it can sleep between two requests.

**Fix.** `SizeState::may_grow_late()` holds while an answered write has not provably returned, and ends above the daemon's size. Meanwhile the read gate is closed, attribute replies are discarded, and page reads that reach past the end of the file wait.
At the end of the call, the kernel's size counts as unknown, the write's end counts as an offset that an append may have loaded, and the daemon installs the size again. The next daemon inherits each answered write, not only an append.

| Option | Outcome |
|---|---|
| Do not lower the size until the call has returned | Not built: each `read` and `stat` of the file would wait for the fault, or fail |
| Only correct the size after the call | Not built: a cached last page would show its padding in between |
| Wait only for the inode lock | Its next holder can be a write that waits for the page of the waiting read. So the daemon also reads the first caller's stack |

**Cost.** In this race, a page read of the file's end waits for the fault, and fails after 30 s. Each direct write updates a record in shared memory.

**Tests.** `short_write_misplaces_later_append.py`, also with `CASE=crash`, and `short_write_raises_size_late.py`. The model kernel has no write of several requests, so it does not show this.
