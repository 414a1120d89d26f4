# KB762: a crash fails a file that was synced after a lapse

**Found by** an independent test, run by a model. The watchdog spooled a page during a lapse that the session survived. The job synced the file, and a later crash still failed its descriptor and `syncfs`. A file that was still mapped gave `EIO`.

**Cause.** The watchdog added each node whose page write-back or truncation it received to `changed_nodes_`, and only a handover emptied that set.

**Fix.** It adds a node only when it fails such a request, and after the daemon's death those whose pages are still in the spool. The daemon releases spooled pages only after it has recorded the file as unsaved
and buffered them, which removes the synced mark. So at each instruction one of the two processes knows of the store. A forwarded request is one that the daemon has received, and is resent after a crash.

**Not changed.** A node still stays in the set if the watchdog has failed one of its truncations, because the kernel holds page write-backs until that caller has run.

**Tests.** `restart_fails_file_synced_after_lapse.py` with `CASE=mapped`, `PageSpoolTest.ListsANodeUntilTheOutermostReleaseOfItsPages`, and `restart_hides_loss_of_spooled_page.py` for the loss that must still be reported.
