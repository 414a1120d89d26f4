# KB616: a move in a deep tree blocks all moves of directories

**Found by** an independent test, run by a model.

**Symptom.** While one user moved a directory at a depth of 5,000, another user's move took 9.5 s.

**Cause.** The coordinator planned the operation again for each ancestor that it had read, which is quadratic. It did so twice, the second time under the move lock.

**Fix.** After 16 consecutive ancestors, it reads the others without planning. Under the lock, it reads those of the first plan concurrently, 128 at a time, and then follows the parents as before. So a changed ancestor is still found.

A limit on the depth was rejected, as a weaker promise.

**Cost.** The time under the move lock, and the plan's one step, remain linear in the depth.

**Test.** `deep_directory_move_blocks_other_moves.py`, `BoundedStepsTest.DeepMoveReadsItsAncestorsConcurrentlyUnderTheMoveLock`.
