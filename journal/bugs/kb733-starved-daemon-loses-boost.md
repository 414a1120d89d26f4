# KB733: a starved daemon is evicted after a metadata outage

**Found by** an independent test, run by a model. A `SCHED_IDLE` daemon on a busy core lost its session and its buffered write after an outage of 0.8 leases.

**Cause.** The watchdog's boost read the shard's deadline, which the lapse clears. It also ended with the lease, although a shard without a leader evicts nobody.

**Fix.** The boosting thread keeps the deadline of each shard's last renewal. From the end of that lease until the next renewal, it boosts the daemon for a quarter of each half lease.
A returning leader restarts the lease, so the daemon gets two such intervals. A permanent boost was rejected: one unreachable shard would give all work of the mount a real-time policy without a pause.

**Cost.** While a shard is unreachable, the daemon has `SCHED_RR` for half of the time.

**Test.** `starved_daemon_loses_session_after_outage.py`.
