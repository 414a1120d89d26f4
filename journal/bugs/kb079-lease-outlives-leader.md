# KB79: a leader granted before an earlier lease had ended

**Found by** two independent tests, of the operator's tools and of the metadata servers, run by a model.

**Symptom.** A paused client's mapping served replaced bytes, after `lease_duration` was lowered with a rolling restart, and after a restore that took less than a lease.

**Cause.** Each leader took the lease of inherited sessions from its own `cluster.toml`. A restored shard had no sessions to wait for.

**Fix.** The command that opens a session records its lease. No leader grants that session a longer one, and each new leader waits for at
least that long. A restore opens the shards no earlier than one lease after its start: the longest of the administrator's file and of the backup,
whose manifest now records it.

One value for the whole shard was rejected: raising it needs a commit before each longer grant, and lowering it needs a timer that survives failovers.

**Cost.** A longer `lease_duration` applies only to new sessions. After a shorter one, a failover waits for the old value until the clients have mounted again.
A restore takes at least one lease.

**Limit.** A restore cannot know a lease that was raised after the backup, unless the administrator's `cluster.toml` has it.

**Tests.** `shorter_lease_serves_old_bytes.py`, `restore_does_not_wait_for_old_leases.py`, `ChangedLeaseTest.*` and `BackupTest.RestoreWaitsForTheLeaseOfTheBackup`.
