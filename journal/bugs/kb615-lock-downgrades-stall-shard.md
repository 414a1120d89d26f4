# KB615: one unlock that grants many downgrades stalls a shard

**Found by** an independent test, run by a model.

**Symptom.** With 9,000 locks and 3,000 waiters on one file, one unlock stopped the shard for 33 s.

**Cause.** After each granted downgrade, `grant_waiters()` compared every waiter with every held lock again. Each grant also scanned and moved all records several times.

**Fix.** `LockScanner` works on a compact copy, to which locks are only appended. Each waiter remembers how far it has scanned, so it passes each lock once. The records are erased at the end.
`move_locks()` moves all owners of a file in one pass. The leader also counts a file's locks in the cost of a request.

The order of grants, the events and the saved state are unchanged, so old logs replay. A temporary program compared them with the former code on 450,000 random operations.
Repeating the scan only for the downgraded ranges was rejected, because it changes that order.

**Cost.** One unlock is still quadratic. The script's takes 63 ms of CPU time. At the limit of 16,384 records, all-shared waiters and a chain of downgrades each take 0.29 s, below the election timeout of 0.5 s.

**Test.** `overlapping_lock_waiters_stall_shard.py`. `LockTableTest.OneUnlockGrantsChainOfDowngradesInReverseOrder` checks the order.
