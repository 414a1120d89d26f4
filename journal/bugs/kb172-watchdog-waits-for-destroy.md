# KB172: the watchdog deadlocked on its own mount's DESTROY

**Found by:** A model, in one of four runs of `ClusterCheckTest.PassesWhileSeparateWorkerIsKilledWithItsMount`. Release 0.3.0 passes the script.

**Symptom:** After a job and the daemon were killed together, the next mount failed with "in use by another mount or its watchdog". The watchdog could not be killed.

**Cause:** The read gate's event of a killed caller refers to the mount until it is answered. Once the mount was detached, the watchdog's denial dropped the last reference. The kernel then sent DESTROY, and waited in the only thread that could answer it.

**Fix:** A pool thread denies the events, while the main thread fails requests. It has no cost.

**Test:** `watchdog_hangs_on_last_mount_reference.py`.

**Elsewhere:** At its shutdown, the daemon denied the events after it had stopped its request threads. It now does so before. That case was only read: the script with `SIGTERM` passed before the change too, because closing the sessions answers the waiting event first.
