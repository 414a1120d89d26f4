# KB638: two backups that start together both fail

**Found by** an independent test, run by a model.

**Cause.** Each listed the other's lock. Neither sent a heartbeat while it waited, so after 15 s each removed the other's lock.

**Fix.** A writer waits 3 s more for each lock with a lower name. It starts its heartbeat before it removes a lock, and removes one only while its own exists.
A heartbeat for each lock would need no delay, but changes the format of the target.

**Cost.** After a killed backup, the next waits 18 s instead of 15 in half of the cases. If requests stall for over 3 s at that moment, both can still fail, without damage.

**Test.** `simultaneous_backups_both_fail.py`.
