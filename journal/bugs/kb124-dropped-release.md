# KB124: the watchdog dropped a RELEASE

**Found by** an independent test of the mount's kernel interface, run by a model.

**Effect.** During a pause of the daemon, writes failed with `EIO`, a closed descriptor kept its `flock` for ever, and the daemon never exited.

**Cause.** To close the gate, the watchdog drained the kernel's queue, and it failed each request that did not fit the forwarding socket.

**Fix.** Closing the gate no longer touches the queue (KB76). While an invalidation is blocked, the watchdog keeps the requests that do not fit, and
the socket takes a request of the largest size. Only a WRITE above a backlog of 256 MiB fails. A LOOKUP that must fail gets `EINTR`, because after
`EIO` the kernel detaches the mounts below its name; that part was read in the kernel's source, and has no test.

**Cost.** Up to 256 MiB in the watchdog while the daemon is stopped.

**Test.** `watchdog_drops_release.py` and `RequestForwarderTest.*`.

The first version left resent requests in the queue once the invalidation had ended, so they waited for the daemon; the old draining had failed them as a
side effect. `WatchdogTest.ChangesThatTheWatchdogHasFailedTakeNoEffectLater` failed in 3 of 18 runs. The watchdog now reads the remaining resent requests,
and the test passed 18 of 18.
