# KB125: on a subtree mount, a flock is never released

**Found by:** Independent tests of access control and of the metadata core, run by a model.

**Symptom:** No worker got a lock after its holder had exited, with a slow disk or with unlogged grants.

**Cause:** An unlock was authorized like a lock, and the client ignores the reply to the unlock at a close.

**Fix:** An unlock needs no authorization, because it affects only what the session holds.

**Cost:** None.

**Tests:** `subtree_lock_is_never_released.py`, `subtree_worker_leaks_flock.py`.
