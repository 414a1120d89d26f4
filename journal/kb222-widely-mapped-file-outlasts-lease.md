# KB222: a large mapping of many processes outlasts the lease

**Status:** open; no fix was attempted. **Found by** an independent test of the fixes of KB193 and KB114, run by a model. The code before those fixes has it too.

**Effect.** With the default lease, on a loaded machine:

| Mapping | Fault | Result |
|---|---|---|
| 1,800 MiB, read-only | The daemon is paused | Old bytes after another mount's `fsync` with 24 processes, for 6.3 s with 64; none with 6 |
| The same | A partition | Old bytes for 4.4 s with 96 processes; none with 32 |
| 900 MiB, writable | A metadata outage | `SIGBUS` and lost stores with 16 processes; none with 8 |

**Cause.** The budget counts pages, but the kernel unmaps each page from each process, at about 0.1 s per GiB and process, in one thread for each file. A process that maps a cached page sends no request.

**Left to try.** Invalidate the ranges of a large file on several threads, which gains a constant factor. Or measure the page tables, through `/proc` or the duration of a sample invalidation, and
shrink the budget by that.

**Test.** `widely_mapped_file_outlasts_lease.py`, also with `CASE=outage`, and `partitioned_widely_mapped_file_serves_old_bytes.py`, expected failures that depend on the machine's speed.
