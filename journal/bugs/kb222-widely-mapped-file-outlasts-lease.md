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

## The `SIGBUS` during an outage

**Cause.** The watchdog took each invalidation that lasted 20 ms for a blocked one, and failed all page READs of the mount. So a slow invalidation of one file killed the jobs of any other, although the daemon was running.

**Fix.** The daemon's invalidation skips the READs that wait for a lease. While it runs, the daemon publishes the time every 10 ms, unless a page WRITE or a truncation is pending, or a reply with pages is unsent.
The watchdog still invalidates at the deadline, but receives requests only once that time is a twentieth of the lease old.
The daemon also publishes the ranges of the waiting READs, which the watchdog skips. If the watchdog lacks threads for that long, or needs over 256, it fails the READs as before.

**Failed first version.** Without those ranges, each locked page blocked a thread. With 160 faulting processes, the watchdog had 2,066 threads and 251 MiB, and no thread left to pass a starved job's page. It now has 33 to 43 threads.
With 0.5.0, 93 of those processes got `SIGBUS`.

| Option | Result |
|---|---|
| The watchdog forwards the page READs, as for a restart | Rejected from the code. A READ that is resent twice keeps its `unique`, so the daemon could get a copy after it has answered another. An invalidation would skip that copy's pages as empty |
| The daemon postpones the deadline | Rejected: the watchdog's threads have the higher priority, and would start later |

**Cost.** If the daemon stalls during its invalidation, the watchdog spools dirty pages up to a twentieth of the lease later.

**Still open.** A fault can give `SIGBUS` if the daemon stalls for that long, or a write-back waits, as for unreachable data servers. The old bytes of a paused or cut-off daemon are unchanged.

**Test.** `slow_invalidation_fails_page_fault.py`, with both variants, gives `SIGBUS` with 0.5.0. An earlier version passed, because its job used the large file itself, whose pages stay cached while the kernel unmaps them.
