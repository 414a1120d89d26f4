# KB300: the unlock for a killed process releases another process's record lock

**Found by:** An audit of the lock path for KB252 and KB253, and an independent test of the client, both run by a model. The descriptions of those two bugs are lost, so this may be one of them.

**Symptom:** A job was killed while its `fcntl` request waited for a slow shard. The next job, with the same inherited descriptor, got the lock, and so did a process on another mount.

**Cause:** After a late grant for a killed caller, the daemon unlocked that range. The kernel derives the owner ID from the address of the descriptor table, and had given it to the next job.

**Fix:** That unlock is gone. The killed process's FLUSH now cancels its wait and sends an unlock behind the unanswered request, so both are in the stream before the ID is free.
Any other request of the owner also cancels such a wait first. An unlock is no longer repeated after a close or in the next session, for the same reason.

**Cost:** A request that has failed with `EIO` or `EINTR` for a fatal or unknown signal may still be granted. That lock ends like any other, at a close. KB308 and KB309 correct two regressions of this fix.

**Tests:** `killed_lock_request_unlocks_successor.py`, `ClientLockTest.UnlockReleasesTheGrantOfACancelledRequest` and `ClientLockTest.CancelledWaiterIsNotGrantedAfterTheNextRequestOfItsOwner`.
