# KB307: five replicas need the override after a restart with two empty disks (open)

**Found by:** An independent test of the core, run by a model.

**Symptom:** All five metadata servers restarted, two of them with an empty disk. There was no leader after 60 s. No data is lost, and `status` names the override.

**Cause:** A restarted replica needs answers from a majority of the voters' own identities, without itself. Only two are left.

**Failed attempt:** Let the replica count itself once all other servers have answered. That loses a committed entry with a single old disk:

1. Servers 1 and 2 are cut off. The replicas of servers 3 and 4 move to servers 5 and 6, and servers 0, 5 and 6 commit an entry.
2. Servers 3 and 4, which are no longer members, start with empty disks. Server 0 restarts from a copy of its disk that predates the moves, and does not reach 5 and 6.
3. Server 0 gets the same answers as in the symptom. It ends its wait, and elects a leader with servers 1 and 2.

The first test below shows this on the Raft library; it was not run with real servers. The Spin model has a fixed membership and the random test
empties one disk at a time, so neither can show that change to be safe. The rule is unchanged.

**Workaround:** If none of the three remaining disks is an old copy, run `override-restart-wait` for their servers.

**Tests:** `RestartRuleTest.EmptyDisksOfTwoRemovedVotersDoNotConfirmOldDisk` fails with the attempt. `RestartRuleTest.FiveReplicasWithTwoEmptyDisksRecoverAfterOverride` covers the workaround.
`two_empty_disks_of_five_stop_shard.py` is an expected failure.
