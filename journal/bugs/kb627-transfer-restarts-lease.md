# KB627: a transfer of the leadership restarted the lease of a paused writer

**Found by** an independent test on separate machines, run by a model.

**Symptom.** Readers of a paused writer's file waited 18 s instead of 10, because the shard returned to its preferred leader meanwhile.

**Cause.** Renewals are not logged, so a new leader had to assume that each session had just renewed.

**Fix.** `LeaseHandover`. A replica that has stopped leading sends the age of each lease to the others. The next leader deducts it. Three conditions make that safe, and Spin finds a violation without each:
the term has ended before the ages are taken, the receiver leads the directly following term, and the session has not renewed with it. A lost or late message only lengthens leases.

An age above a fifth of the lease is sent only if the client is at fault: later renewals of others have arrived, and no follower has heard it. Otherwise a leader that nobody reaches would get its clients evicted by its successor.

**Rejected.** A log entry with the ages would have to stop renewals from its proposal until the transfer has succeeded or failed.

**Cost.** One message of about 12 bytes per session to each replica at the end of a term. A client that was paused for 90% of its lease no longer gets a new one by chance.

**Limits.** The election's own duration is added, and, if the pause has just begun, up to a tenth of the lease, or three tenths with few clients. A crashed leader sends nothing, so its successor waits for full leases.

**Tests.** `leader_change_restarts_lease_of_paused_writer.py`, `LeaseHandoverTest.*`, `LateLeaseAgesTest.*` with two mutations, and `models/lease_handover.pml`.
