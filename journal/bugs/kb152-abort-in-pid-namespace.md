# KB152: an abort evicted no page if /proc belonged to the parent PID namespace

**Found by** an independent test of the client and its kernel interface, run by a model.

**Effect.** After `umount -f`, a mapping and `sendfile` returned old bytes, with the daemon and the watchdog both alive.

**Cause.** With such a /proc, the eviction skipped every process, also the daemon, whose descriptors evict the pages for all readers.

**Fix.** Process IDs are translated in both directions, with `NSpid` and the `fdinfo` of a pidfd.

**Cost.** Two more small reads of /proc for each process, after an abort.

**Test.** `forced_unmount_in_pid_namespace_leaves_old_pages.py`.
