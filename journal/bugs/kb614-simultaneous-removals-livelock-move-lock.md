# KB614: simultaneous directory removals livelock the move lock

**Found by** an independent test, run by a model.

**Symptom.** Of 3,000 simultaneous `capfs remove` commands, 7 finished. All moves of directories hung, and `status` was healthy.

**Cause.** Each transaction polled the root shard for the move lock, with a call that waits for 400 ms. Above 2,560 waiters the calls timed out in the queue before the connection's 1,024 handlers,
and were repeated. The lock holder's reads were in that queue too. Each release also examined all waiting locks, and each lock was checked four times per second.

**Fix.**

- `LockGate` lets 4 of a coordinator's attempts wait on a shard for one record. The others queue in the coordinator. That also covers thousands of links of one file, or replacements of one name.
- Waits for distinct records could fill the handlers as well. So at most 384 first and 384 repeated calls go to one shard at a time.
- The calls of the move lock and of its holder have high priority. The reads of other lock holders do not: thousands of them could wait for a frozen record, in front of the release that ends that wait.
- A shard checks its remaining locks at most 1,000 times per second. An attempt that is still queued counts as ended once its transaction is aborted, so these checks free its locks.

**Cost.** While thousands of transactions wait for distinct locks, a grant is noticed up to 4 s late. Moves remain serial: 50 per second on an overloaded machine.

**Test.** `concurrent_removals_livelock_move_lock.py`, `BoundedStepsTest.Simultaneous*`.
