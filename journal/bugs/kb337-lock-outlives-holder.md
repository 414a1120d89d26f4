# KB337: a lock is refused after its holder on another mount has exited

**Found by:** A test of common programs, run by a model.

**Symptom:** `flock -n A/lock true; flock -n B/lock true` had 3 to 14 refusals in 1,000 calls.

**Cause:** `flock` and open file description locks end at RELEASE, which the kernel queues without waiting for the reply. The other mount's request could reach the shard before the unlock.

| Option | Result |
|---|---|
| Unlock at FLUSH | Wrong: each `close` of a duplicate sends it |
| Repeat a refused request after a delay | A guess, and it delays every real refusal |
| Mark the lock at FLUSH, and query only for marked locks | Exact, but adds a commit to each such `close` |
| The shard queries the holder before a refusal | Chosen |

**Fix:** The request waits in the lock table until the holder answers a `LockQuery`. The holder first waits for its kernel's queue: it is empty, or a marker that `FUSE_NOTIFY_RETRIEVE` has appended
has arrived. It then waits for each request thread that may have read an earlier message. The marker needs no privilege and no thread, unlike a system call on the mount.

**Cost:** A refusal needs two commits instead of one, and a round trip to the holder. If that mount does not answer, the refusal takes 3 s. A granted request costs the same as before.

**Tests:** `lock_outlives_holder.py`, `ClientLockTest.QueuedClose*` with the mutation `answer-lock-query-before-closes`, `LockTableTest.OnlyTheAnswerOfARemainingHolderRefusesARequest`.

**Limits, from reading the code:** the kernel queues RELEASE only after the file's running read-ahead, and the barrier does not cover requests that the watchdog holds for a stalled daemon.
