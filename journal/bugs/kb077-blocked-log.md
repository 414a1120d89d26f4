# KB77: a blocked stderr stopped the daemon and the watchdog

**Found by** an independent test of the mount's kernel interface, run by a model.

**Effect.** With a full pipe as stderr, the daemon was evicted at its next warning, and a mapping kept returning old bytes.

**Cause.** The logger wrote on the caller's thread, and the watchdog logged before it invalidated.

**Fix.** Every capfs process writes its log from a thread of its own (`base/log.cc`), and drops and counts lines above a backlog of 1 MiB. The
watchdog starts its invalidation before it logs. A failed check ends its process after 5 s even if it cannot print.

**Cost.** One thread in each process, and lost lines while stderr is blocked.

**Test.** `blocked_log_stops_watchdog.py` and `LogTest.BlockedStderrDropsLinesAndBlocksNoCaller`.

spdlog's asynchronous logger was not used: its destructor joins a blocked thread, and a crash loses the lines that explain it. So a caller waits for
its line, but for at most 50 ms at a time and 1% of the elapsed time. A fixed timeout for each line would let a slow reader stall the event loop.

The log's thread first made the watchdog a child of a process with two threads, which ThreadSanitizer refuses. It now stops for that `fork`.
