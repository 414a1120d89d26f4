# KB39: `capfs check` passed hung mounts and excused faults

**Found by:** A review of the project's own records, by a model.

**Symptom:** With one of three daemons paused until after the run, the verdict was `pass`. So it was for synced files that needed `recover`.

**Cause:** The run ended once any worker had read each file, and an unreported call was only a statistic. Any error, or any call over 0.5 s, counted as a fault that may lose writes. An `fstat` before a mapped access hid KB23.

**Fix:** The run waits for every call, and for a final read by every worker; the new violations are `hung_call` and `unresponsive_mount`. The exception `writable_page_cache` is now the violation `synced_cached_file_incomplete`.
Workers record their mount's lost sessions (history format 4), and only those, a dead mount or a restart are faults. The `fstat` is gone, and KB23 is counted as `sigbus_past_cached_size`.

**Cost:** While KB17 is open, a run that evicts clients can fail. `ClusterCheckTest` accepts that one kind of violation, except in its run without faults.

**Tests:** `VerdictTest.Finds*`, `VerifierTest.SlowCallExcuses*`, `VerifierTest.LaterSessionLoss*`, `VerifierTest.CountsBusErrorPastCachedSize*`, `ClusterCheckTest.FailsIfOneMountHangs`.
On real mounts, the paused daemon above now gives 7 `hung_call` and 1 `unresponsive_mount`. A run of 70 s with nine pauses and three kills gave 2 `synced_cached_file_incomplete`, 1 `sigbus_past_cached_size` and no other violation.

**Remains:** The workload has no shared appends, locks, holes, AIO, io_uring or `copy_file_range`. The check cannot tell whether a lost session had an injected cause.
