# KB106: four of five replicas elected no leader, and did not say why

**Found by** an independent test of the metadata servers, run by a model.

**Symptom.** After an outage, the former leader answered two replicas and failed again. Four replicas were `electing` for ever, and the override did nothing.

**Cause.** Those two refused every log that was older than the dead server's. Only the first phase of the restart rule was reported and could be overridden.

**Fix.** Four restarted replicas must wait for the fifth, because of [KB2](kb002-two-old-disks.md). They are now `waiting`, `status` names the
fifth, and the override works. The same holds for any replica without a leader once the server with the newest reported log has been silent for 0.9 s.

**Cost.** The shard still needs the fifth server or an operator.

**Tests.** `four_of_five_replicas_elect_no_leader.py` demanded an election without an operator, which is unsafe. It keeps its faults, and now demands an
election, or else the exact status and a working override. Also `RestartRuleTest.ReplicaNamesTheSilentServerWithTheNewestLog`.
