# KB302: after a refused lock request, a subtree mount forgets the owner's other locks

**Found by:** An audit of the lock path, run by a model. It was shown only on the simulated cluster.

**Symptom:** A file left the mount's subtree, and a second lock request was refused. The descriptor then did not fail when its first lock ended with the session. By the code, a close would not have released that lock either.

**Cause:** The client read `owner_has_locks` from every reply. The authorizer's refusals, including `kOverloaded`, do not set it.

**Fix:** It ignores that field in an error reply, except for the two errors that can end a `flock` conversion which has released its shared lock.

**Cost:** None.

**Test:** `SubtreeTest.RefusedLockRequestDoesNotHideTheLossOfAHeldLock`.
