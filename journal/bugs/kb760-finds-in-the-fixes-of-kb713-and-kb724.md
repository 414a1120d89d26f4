# KB760 and KB761: finds in a test of the fixes of KB713 and KB724

**Found by** an independent test of those fixes, run by a model. Neither was a regression.

| ID | Effect | Cause | Fix | Test |
|---|---|---|---|---|
| KB760 | An eviction failed the descriptor of a synced mapped file. After a later crash of the daemon, its `write` and `close` succeeded | The daemon recorded a descriptor's failure only while it polled the file for unsaved writes or locks | Each loss calls the client's version observer, which records the failed descriptors at once | `restart_revives_evicted_descriptor.py` |
| KB761 | A subdirectory with `--no-trash` was renamed across shards behind the cursor of its parent's scan, and never got the retention | The rename was planned before the scan began. Its commit restarted the scan only if the parent's retention had risen | The start of the scan raises the parent's quota version, so such a commit restarts it | `TrashTest.DirectoryThatIsRenamedBehindTheScanInheritsTheRetention`, which fails without the fix at a delay of 6 ms |

Restarting the scan at every commit during it was rejected: a stream of `mkdir` calls would keep the scan of a large directory from ending.
The script that first showed KB761 on real processes needed 19 rounds and 111 s, so the suite has the simulated test instead.

**Cost.** Each scan of a retention now rewrites the inode of every file in its tree, as only the first one did before.

**What remains of KB761**, by the code. A move to another parent reads its old ancestors from the bottom up. If a whole step of the scan commits between two of those reads, it sees no running scan.
A directory that has enough then keeps the shorter retentions below it. The fix is a second read from the top down, as in the review of provisional entries; a transaction's plan reads each record only once.

**KB763**, from the same test. With 8,192 synced mapped files, the watchdog's table is full, and a further `fsync` of one drops its mark. A crash then had the effect of KB713.
The daemon now records the file as unsaved after that `fsync`, so its descriptors fail. The file still becomes incomplete: keeping the old mark would skip the check that the file has only one node.
The script that showed it passes with the fix. It takes 95 s and 16,000 descriptors, so the suite has no test of this.

**KB764**, from the same test, is open. With two mounts on one machine, a `pwrite` through one from the other's writable mapping of that file takes 11 to 20 s instead of 0.06 s.
By the code, `PinnedPageMonitor::wait_for_transfers` knows only its own mount's WRITEs. The fix to try is to exempt the pins of FUSE WRITEs in the tracer. The suite has no test of it.
