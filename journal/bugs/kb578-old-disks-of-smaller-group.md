# KB578: old disks from a smaller membership lost a synced file

**Found by** a review of the project's records, and reproduced by an independent test, both run by a model.

**Symptom.** A shard grew from three replicas to five while the third was down. Two restarted from copies of the earlier time while the added ones were paused.
The three elected a leader without a synced file, and `status` called them healthy. One old disk did the same to a shard that had grown from one replica to three.

**Cause.** The restart rule covered only the memberships that the answers named. A minority of the grown group was a majority of the old one.

**Fix.** If the restarted voters could be such a majority, a replica first counts the servers on which a larger group could exist: the known members, the shard's hosts in the topology,
each silent metadata server, and those that only another server's topology or a data server knows. While they suffice for a group that tolerates that many old disks, it needs the answers of all of them.
A server that has ever been promoted answers with a log that names it, so one silent server beside three members delays nothing.
A metadata server that has not yet heard from the root shard also looks for a newer topology through the data servers.

**Options.** All were judged on paper.

- Growing only while every voter is up misses a voter that is replaced and returns later, and blocks the growth when it is needed most.
- The membership's index on the data servers needs a new stored format, a write to them before each promotion, and a wait for them at each restart of a whole group. It would close the limit below.

**Cost.** After a restart of two of three replicas at once, or of a single one, the shard waits while two metadata servers outside it are down. `override-restart-wait` ends that.
Such a restart also takes up to 1 s longer while any server that it asks is silent.

**Limit.** Nothing shows the larger group if its added servers joined the cluster after the copies were made, are all silent, and no other server that answers within 1 s has heard of them.
The data servers keep the topology only in memory, so that takes a restart or an outage of the data servers as well. `status` does not detect it.

**Tests.** `old_disks_of_smaller_group_lose_synced_file.py`, `old_disks_without_added_servers_lose_synced_file.py` with three replicas and with one,
`GrownGroupTest` and `RestartRuleTest.OneSilentServerOutsideTheGroupDelaysNoRestart`. The expected failure `old_disks_and_restarted_data_servers_lose_synced_file.py` shows the limit. The Spin model has no membership changes.
