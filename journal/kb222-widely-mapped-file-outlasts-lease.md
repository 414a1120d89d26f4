# KB222: a large mapping of many processes outlasts the lease

**Status:** partly fixed. **Found by** an independent test of the fixes of KB193 and KB114, run by a model. The code before those fixes has it too.

**Effect.** With the default lease, on a loaded machine:

| Mapping | Fault | Result |
|---|---|---|
| 1,800 MiB, read-only | The daemon is paused | Old bytes after another mount's `fsync` with 24 processes, for 6.3 s with 64; none with 6 |
| The same | A partition | Old bytes for 4.4 s with 96 processes; none with 32 |
| 900 MiB, writable | A metadata outage | `SIGBUS` and lost stores with 16 processes; none with 8 |

**Cause.** The budget counts pages, but the kernel unmaps each page from each process, at about 0.1 s per GiB and process, in one thread for each file. A process that maps a cached page sends no request.

**Fix.** The daemon and the watchdog invalidate a large file in parts, on up to 16 threads. `PageTableLimit` estimates the mount's page table entries from `/proc`, twice per second by default, and evicts the
files with the most while the total exceeds 400 MiB per thread and second of the lease.

**Cost.** Up to 8 more threads in the watchdog, the scan of `/proc`, and repeated page reads above the limit. None was measured. Such an eviction can expose [KB45](kb045-read-into-mapping.md), as the page budget does.

**Still open,** by reasoning only. Hidden processes are not counted, and processes can exceed the limit between two scans. A file below 16 MiB gets one thread. The parts are unequal if the recorded ranges
far exceed the cached pages, as for a writable file above the page budget. A CPU quota is not considered.

**Test.** `widely_mapped_file_outlasts_lease.py`, also with `CASE=outage`: each failed in one run before the fix and passed in one after it. `partitioned_widely_mapped_file_serves_old_bytes.py` passed in both.
They keep their mark as races, because they depend on the machine's speed. `SplitOffsetsTest` and `MappedBytesTest` check the computations.
