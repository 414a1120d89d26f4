# KB114: an outage of the metadata servers lost the stores to a large mapping

**Status:** partly fixed. **Found by** an independent test of the client's data path, run by a model.

**Effect.** One second after the lease had lapsed, the watchdog discarded the dirty pages of a running job, and the client ended all its sessions.

**Cause.** The daemon has a tenth of the lease to remove its pages. The job dirtied them again after the one write-back that preceded the invalidation, which
then wrote them back 4 KiB at a time. Jobs that kept resizing the file blocked one page's write-back for 250 ms each.

**Changes.** The daemon repeats the write-back, in large requests, during the invalidation. After the first 250 ms it interrupts blocking truncations every
2 ms. Writable nodes have their own invalidation slots. The watchdog stops failing requests once the daemon has finished, and a discarded page costs only its
own file (KB20).

Those changes saved 200 MiB, but 600 MiB failed in 2 of 2 runs. The limits on dirty and writable pages of [KB193](kb193-dirty-mapping-outlasts-lease.md) fixed that, at the cost that is recorded there.

**Still open.** A further independent test lost the stores to 400 and more of 2,000 to 5,000 files with one dirty page each. The daemon finishes 1,300 to 4,600 writable nodes per second on a loaded
machine, and the budget admits about 7,700. `outage_loses_stores_to_many_mappings.py` is an expected failure.

Charging each writable node 4 MiB passed that script in 2 of 2 runs, but was undone. With 700 small mappings, the budget then evicted another job's pinned pages, which silently lost its direct
reads as in KB45, and stores fell from 3,900,000 to 700 per second. `WatchdogTest.SmallWritableMappingsDoNotFillThePageBudget` checks that. Left to try: limit only the nodes with dirty pages, by writing
them back instead of evicting them.

Pages behind a truncation can be lost with a lease of 2.5 s or less.

**Failed attempt.** The watchdog waited for a daemon that kept receiving dirty pages. That saved mappings of up to 1,800 MiB, but served old bytes, and was
undone; see [KB194](kb194-watchdog-waits-beyond-eviction.md).

A `syncfs` of the daemon's own mount at the lapse, to write back all nodes in one pass, was not kept either. Its one run of `outage_loses_stores_to_many_mappings.py` did not end within 150 s, for an unknown reason.

**Test.** `metadata_outage_loses_mapped_stores.py` and `outage_with_truncation_loses_mapped_stores.py`.
