# KB222: a large mapping of many processes outlasts the lease

**Status:** partly fixed. **Found by** an independent test of the fixes of KB193 and KB114, run by a model. The code before those fixes has it too.

**Effect.** With the default lease, on a loaded machine:

| Mapping | Fault | Result |
|---|---|---|
| 1,800 MiB, read-only | The daemon is paused | Old bytes after another mount's `fsync` with 24 processes, for 6.3 s with 64; none with 6 |
| The same | A partition | Old bytes for 4.4 s with 96 processes; none with 32 |
| 900 MiB, writable | A metadata outage | `SIGBUS` and lost stores with 16 processes; none with 8 |

**Cause.** The budget counts pages, but the kernel unmaps each page from each process, at about 0.1 s per GiB and process, in one thread for each file. A process that maps a cached page sends no request.

**Fix.** The daemon and the watchdog invalidate a large file in parts, on up to 16 threads.

**Cost.** Up to 16 more threads in the watchdog.

**Failed attempt.** The daemon also estimated the mount's page table entries from `/proc`, and evicted the files with the most. That removed pinned pages below the page budget ([KB45](kb045-read-into-mapping.md)):
an independent test of the fix, run by a model, lost 761 synced pages without any fault. It was undone.
The same test found that the parts occupied all of the watchdog's threads, so that a small file served old bytes. The parts now have their own threads.

**Still open.** Nothing limits the page table entries, so enough processes, or few free cores, still outlast the lease. A file below 16 MiB gets one thread. The parts are unequal if the recorded ranges
far exceed the cached pages, as for a writable file above the page budget. A CPU quota is not considered.

**Test.** `widely_mapped_file_outlasts_lease.py`, also with `CASE=outage`: each failed in one run before the fix and passed in one after it. `partitioned_widely_mapped_file_serves_old_bytes.py` passed in both.
They keep their mark as races, because they depend on the machine's speed. `SplitOffsetsTest` checks the parts.
