# KB175: the reply to an aborted read is stored in the caller's next buffer

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** After `umount -f` had failed a read, its bytes appeared in a mapped file on another mount.

**Cause:** [The fix of KB45](kb045-read-into-mapping.md) took the thread's current system call for that of the request. It knew of the watchdog's failures, but not of an abort.

**Fix:** After the inspection and before each store, the connection must still be alive. So the inspected call was the request's.

**Cost:** None.

**Tests:** `aborted_read_overwrites_mapping.py`.

An abort or the watchdog can still fail a read during its store. The bytes then reach that read's own buffer late.
