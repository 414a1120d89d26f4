# KB20: a stall during a page's write-back lost every buffered write of the mount

**Found by** the project's history checker; see [watchdog.md](../watchdog.md).

**Effect.** A daemon that stalled for 80% of its lease, and then continued in time, ended all its sessions if any job had a dirty mapped page.

**Cause.** The watchdog must fail the write-back to remove the page, and had one flag to report that.

**Fix.** It now records the node. The client replaces that file's mapped ranges with lost pieces, as for a damaged spill: reads fail at once, and the
next commit makes the ranges incomplete. Other files, locks and the sessions are kept. A cancelled write-back also records the loss, because its older
bytes could otherwise replace that record. Above 1,024 such nodes, the sessions still end.

**Cost.** None. The discarded stores themselves are still lost, with errors.

**Test.** `stalled_daemon_loses_unrelated_writes.py` and `LostWriteTest.LostPagesFailTheirMappedRangeAndKeepOtherWrites`.

The watchdog could also keep the pages' bytes and hand them to the daemon. That was not built: every read and every release of an intent would have to
wait for them, and a resent older version of a page must not overtake them.
