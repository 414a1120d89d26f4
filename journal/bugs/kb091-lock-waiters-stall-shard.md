# KB91: one user's record locks stop a shard

**Found by:** An independent test of access control, run by a model.

**Symptom:** With 12,000 locks and 1,500 waiters on one file, an unrelated `fsync` took 51 s.

**Cause:** Every request compared every waiter with every held lock, even if it released nothing.

**Fix:** Waiters are examined only after a lock was removed or weakened, only if they overlap it, and first against the previous waiter's conflict. The results are the same, so old logs replay unchanged.

**Cost:** None.

**Tests:** `lock_waiters_stall_shard.py`; `LockTableTest.RandomWaiters*` checks that no waiter is missed.

**Remains:** the held locks have no index. One unlock that overlaps thousands of waiters, each blocked by another lock, still takes time in proportion to their product.
