# KB193: a large dirty mapping serves old bytes after its mount's eviction

**Status:** open. **Found by** an independent test of the watchdog's fixes, run by a model. Release 0.3.0 has it too.

**Effect.** Jobs keep storing to a mapping of 900 MiB, with a lease of 5 s, and their mount loses the metadata servers. Another mount truncates and rewrites
the file. A load on the first mount then returns old bytes for up to 1 s, in 4 of 5 runs.

**Cause.** The page budget assumes clean pages, which the kernel removes at 4 to 6 GiB/s. Dirty pages must be written back first, which outlasts the last 30%
of the lease. The eviction makes the file incomplete, but the truncation ends that state.

**Left to try.** No fix was attempted. Charge the pages of writable nodes several times in the budget. That evicts them earlier, so it must be tested
together with the reads into mappings of KB45.

**Test.** `partitioned_mapping_serves_old_bytes.py`, an expected failure.
