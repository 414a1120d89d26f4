# KB169: a lock holder that reached only followers was never evicted

**Found by** an independent test of the fix of [KB107](kb107-unreachable-leader.md), run by a model. No release has it.

**Symptom.** One of three workers could not reach the leader. `flock -n` and SQLite on the others failed for as long as that lasted.

**Cause.** The leader kept such a session unless a request waited for it. A refused lock request does not wait.

**Fix.** The followers' reports do not lengthen the lease of a session that has a lock. They still count for a handover, which precedes the eviction.

**Cost.** Such a client loses its buffered writes after one lease, as it did before.

**Test.** `unreachable_lock_holder_is_never_evicted.py`.
