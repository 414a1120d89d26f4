# KB308: a killed job's lock request is granted after its exit

**Found by:** An independent test of the fix for KB300, run by a model.

**Symptom:** A job was killed in a lock call on an inherited descriptor while its shard was down. After the shard's restart, the lock was granted, and stayed until the parent's last close.
For an OFD lock, and a read lock through a read-only descriptor, the fix for KB300 had caused this. For `flock` it is older.

**Cause:** The session did not treat a lock request as a cancellable change, so it resent it. That fix relied on FLUSH, which has another owner ID than an OFD lock or a `flock`, and which a read-only descriptor may not send.

**Fix:** A lock request is cancelled like a change of names ([cancelled-changes.md](../cancelled-changes.md)): it is resent as a refusal, the leader refuses a late copy, and the killed caller waits for the answer.
An unlock is never cancelled. The refusal has no `owner_has_locks` (see KB302); the client recognizes it by its missing `inode_id`.

**Cost:** A process that is killed in a lock call exits only after the shard's answer, or after 3 s. A request that is more than 2.5 s late, or of another term, is sent again.
As for any change, a request that the shard had accepted before an outage of more than 3 s can still be granted. If no FLUSH covers that lock, it ends at an unlock or the last close.

**Tests:** `killed_lock_request_is_granted_later.py`, `ClientLockTest.CancelledRequest*`.
