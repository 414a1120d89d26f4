# KB302: after a refused lock request, a subtree mount forgets the owner's other locks

**Found by:** An audit of the lock path and an independent test of the client, both run by a model.

**Symptom:** A holder's second lock request was refused, during a slow metadata read or after the file had left the mount's subtree. An unlock and a close then released nothing.
After an eviction, the descriptor did not fail, and overwrote the new holder's synced bytes.

**Cause:** The client read `owner_has_locks` from every reply. The authorizer's refusals, including `kOverloaded`, do not set it.

**Fix:** It ignores that field in an error reply, except for the two errors that can end a `flock` conversion which has released its shared lock.

**Cost:** None.

**Test:** `SubtreeTest.RefusedLockRequestDoesNotHideTheLossOfAHeldLock`.
