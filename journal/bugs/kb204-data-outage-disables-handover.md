# KB204: an outage of the data servers disabled the handover of the root shard

**Found by** an independent test of the servers, run by a model. The fix of KB108 caused it, and no release has it.

**Symptom.** Two of three data servers were paused for 15 s. Within the next 10 minutes, a root leader that lost the data servers kept leading, and all writes hung.

**Cause.** During the outage each leader suspected itself, handed over, and declined the leadership for 10 minutes. So the last one had no successor.

**Fix.** A former leader pings the data servers that were silent, and stops declining when one answers 12 times in a row. A shorter decline was rejected: a preferred leader that
is really cut off would return again and again.

**Failed attempt.** At first one answer was enough. A second independent test, by a model, lost 82% of the packets: the preferred leader returned and gave up 4 times in 120 s.

**Cost.** At most four pings per second from each former leader, for at most 10 minutes.

**Tests.** `data_outage_disables_leader_handover.py`, `PartitionTest.LeaderTransfersItsRoleAlsoAfterAnOutageOfTheDataServers`, `ReconfigurationTest.LeaderWithAnIntermittentDataNetworkDoesNotReturn`.
