# KB61: a failed disk was never replaced, and counted as a replica

Found by an independent test of the data servers, run by a model. A server whose disk failed every access was marked down 20 times
in 100 s, and `status` called it a replica.

**Cause.** The failure expired after 5 s without any successful write, which restarted the replacement delay. An idle server never
touched its disk. The exclusion of a server that its peers cannot reach expired in the same way.

**Fix.** `DiskMonitor` syncs the state directory every 2 s, and after an error stays failing until a probe write succeeds. An
exclusion that recurs lasts twice as long. A member with a failing disk sends the others what they lack, because nobody lists it
any more.

**Cost.** One `fsync` of a directory every 2 s. A server whose fault recurred stays down for up to 10 minutes after its end,
unless it is restarted or no copyset is writable without it.

**Tests.** `failed_disk_is_never_replaced.py`, `status_counts_failed_disk.py`, and in `HealingTest`:
`FailedDiskIsNoReplicaAndIsReplacedWithoutAnyWrite`, `ServerThatIsExcludedRepeatedlyIsReplaced`,
`DiskThatTakesNoWritesReturnsTheOnlyCopy`.

**Side effect.** The probes changed the simulated schedule of `SlowClusterTest.RequestsAvoidOneSlowDisk`, and three attempts of
one write then used the slow disk. A hedge now prefers the copyset that shares the fewest members with the pending attempts.
