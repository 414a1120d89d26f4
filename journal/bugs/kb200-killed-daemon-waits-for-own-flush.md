# KB200: a killed daemon waited for its own FLUSH, unseen by the watchdog

**Found by:** A model, by repeating `TracerFaultTest.AppenderDiesWithTheDaemon` after a CI run had failed with one test at its timeout. That run's log
was lost, so the link rests on its timing.

**How it showed:** In 3 of about 60 runs on a loaded machine, the killed daemon stayed in state D, in `do_exit`, `put_files_struct` and `fuse_flush`.
The watchdog took it for paused, and every call on the mount hung until `umount -f`.

**Cause:** During a contended append the daemon holds a copy of the caller's descriptor. The last thread of a killed process closes the descriptors,
and waits for their FLUSH. If that is the main thread, it has not yet sent the parent death signal, so the watchdog did not fail the request.

**Fix:** The main thread holds a robust mutex in the shared state. The kernel releases it before it closes the descriptors, and the watchdog tries it
in each cycle of at most 100 ms.

**Rejected:** Reading `PF_EXITING` from procfs, which may belong to another PID namespace. A private descriptor table for the tracing thread, which
would not cover the daemon's other descriptors on its mount. The first guess was a test of `capfs check` or `capfs dev`; four runs of those passed.

**Cost:** None.

**Test:** `TracerFaultTest.KilledDaemonExitsIfItsMainThreadIsTheLast` holds the main thread at its exit until the others have ended. The same tests
also took the other mount's daemon for the job's tracer, which failed one run; they now check the tracer's ID.
