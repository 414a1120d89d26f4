# KB191: an iovec array that changes during `readv` misplaces the daemon's store

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md), run by a model. That fix causes it.

**Symptom:** Another thread pointed the array of a blocked `readv` at a shared mapping, which then got the read's bytes.

**Cause:** The kernel copies the array at the start of the call. The daemon can read only the caller's.

**Fix:** The daemon reads the array once, when the call's first request arrives, instead of before each reply. That precedes the first byte in the buffer, which is the only sign outside `/proc` that the kernel has its copy.
Pinning a page for a read makes it dirty. So in a process with several threads, the daemon also skips a part of the array that is in a file of its mount, and has no page that is dirty or has been written back.

**Cost:** One `cachestat` for each such part until its first write-back.

**Tests:** `changed_iovec_misplaces_read.py`, `changed_call_misplaces_later_request.py`.

**Open in 0.4.0:** an array that changes before the first request arrives, and then points at pages that have been stored to, or at another mount's; `early_iovec_change_misplaces_read.py` pauses the daemon for that.
A local file system can store there too, if the reader is preempted before the kernel's copy. The kernel shows neither its copy nor a page's pins, so these options remain, and none was built:

| Option | Result |
|---|---|
| Refuse each vectored read into a mapping by a process with several threads | Exact, but it fails ordinary programs, such as those that call Python's `os.preadv` |
| Restart the call with `ptrace`, and compare the array before and after | The read then goes to the new address, so the mapping still changes |
| Store nothing, and fail if the mapping lacks the bytes after the reply | Each invalidation during a correct read fails it, and the caller has already returned |

**Fix in 0.5.0:** [A tracepoint](../tracepoints.md) hashes the inode, file offset, size and reply offset of each pinned page of a capfs file. The daemon stores only if the array gives the same hash, and otherwise refuses the read. Without tracepoints, it refuses a vectored read into a mapping by a process with several threads.
