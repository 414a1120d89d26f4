# KB114: an outage of the metadata servers lost the stores to a large mapping

**Found by** an independent test of the client's data path, run by a model.

**Effect.** One second after the lease had lapsed, the watchdog discarded the dirty pages of a running job, and the client ended all its sessions.

**Cause.** The job dirtied its pages again after the one write-back that preceded the invalidation, which then wrote them back 4 KiB at a time. After
20 ms, the watchdog took the running daemon for blocked.

**Fix.** The daemon repeats the write-back, in large requests, during the invalidation. The watchdog still invalidates and closes the gate at its
deadline. But it fails no request while the daemon receives dirty pages at 16 MB/s or more, with no gap above a tenth of the lease, for up to three
leases. Failing the pages would remove them no sooner. It also stops failing requests once the daemon has finished its own invalidation. Writable
nodes have their own invalidation slots, so they cannot delay clean pages.

**Cost.** If the daemon stops during such a write-back, the watchdog takes over up to a tenth of the lease later. A write-back that outlasts the lease
leaves the rest of that file's pages mapped until it ends, as it did before; that is KB193.

**Test.** `metadata_outage_loses_mapped_stores.py`.

The first design let the daemon extend its deadline. It was dropped before it was built: another shard's requests queue behind the dirty pages, so
that shard would still have missed its own deadline.

A later test, run by a model, added jobs that keep resizing the mapped files. Each truncation blocked one page's write-back for 250 ms, so the daemon missed its
deadline in 5 of 5 runs, and only the watchdog's new wait saved the stores. After the first 250 ms, the daemon now interrupts such truncations every 2 ms, and
missed no deadline in 4 runs. `outage_with_truncation_loses_mapped_stores.py` fails on 0.3.0; it also passed before this last change.
