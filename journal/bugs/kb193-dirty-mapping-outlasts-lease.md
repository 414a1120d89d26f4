# KB193: a large dirty mapping served old bytes after its mount's eviction

**Found by** an independent test of the watchdog's fixes, run by a model. Release 0.3.0 has it too.

**Effect.** Jobs kept storing to a mapping of 900 MiB, with a lease of 5 s, and their mount lost the metadata servers. Another mount truncated and rewrote
the file. A load on the first mount then returned old bytes for up to 1 s, in 4 of 5 runs.

**Cause.** The page budget assumed clean pages. An invalidation writes each dirty page back with a synchronous request, and a job can keep making pages dirty in
front of it. The kernel's own limit was 1% of its dirty threshold, 232 MB on the test machine.

**Fix.**

- The watchdog limits the mount's dirty pages to 4 MiB per second of lease, through `/sys/class/bdi`. That removes no page, so it does not expose
  [pinned pages](kb045-read-into-mapping.md), as a budget of that size would.
- From the lapse until the pages are gone, the watchdog lowers that limit to almost 0, so the kernel delays the storing threads.
- The daemon evicts the clean pages in front of its own invalidation with `POSIX_FADV_DONTNEED`, so a job soon waits for a page.
- The pages of writable files count twice in the budget. Removing 900 MiB that four processes had mapped took 460 ms of CPU time, and the daemon has a tenth of the lease.
- The watchdog and the invalidating threads have a higher priority; see [KB19](kb019-starved-daemon-loses-session.md).

The limit alone ended the old bytes in one run, but the daemon still missed its deadline. Lowering the limit only at the watchdog's deadline lost the stores of three jobs to 980 MiB in
3 of 3 runs: the write-back that precedes the invalidation followed them for a whole second.

**Cost.** A job that keeps storing to more than 20 MiB, half of the default limit, runs at the speed of the write-back: 200 to 420 instead of 770 to 9,300 MiB/s for repeated passes over 100 MiB, and 90 to 130 instead of 210 to 240 MiB/s for the first, in two runs each on a loaded machine. Random stores to 30 to 100 MiB are 58 to 110 times slower. Writable files get 1,000 instead of 2,000 MiB of pages, so the
budget evicts them earlier.

**Still open.** Where `/sys/class/bdi` is not writable, as for an unprivileged user or in a container with a read-only `/sys`, the first two parts are missing, and the daemon logs a warning.

A large mapping of many processes still outlasts the lease; see [KB222](kb222-widely-mapped-file-outlasts-lease.md).

**Test.** `WatchdogTest.StoresAreThrottledOnlyUntilTheLeaseIsRenewed`, `partitioned_mapping_serves_old_bytes.py` and `WatchdogTest.KernelHoldsNoMoreWritableOrDirtyPagesThanFitTheLeaseMargin`.
