# KB613: a metadata server that lost packets kept its shards

**Found by** an independent test on separate machines, run by a model.

**Symptom.** A server lost 20% of its packets for 30 s. It kept leading, and opens took up to 7 s throughout.

**Cause.** Raft replaces only a leader that is silent for 0.5 s, and TCP repeats a packet after 0.2 s.

**Fix.** `SlowLeaderDetector`. Each follower pings the leader's server four times per second. After a late answer it compares that server with those of the other voters, with 40 pings each.
It reports a leader that is intermittently or steadily late while another server never is, and the leader hands over once a majority has reported it. If all servers are slow, none passes the comparison. A follower that has reported a server does not give the leadership back until 120 pings in a row were timely.

Load must not move the leadership, because it would follow. So the pings go to the server's own event loop, and not to the shard's. If the delay is steady, the leader also stays while its server gets more frames from clients than each reporting one.

**The first version failed** in the simulated overload tests, with 58 needless transfers. It took five late answers for a fault, and half of the answers without delay for packet loss, which the onset of a burst also gives.
It also counted only session requests as load, and not queries. Loss now needs four separate jumps from under 20 ms to over 150 ms, which a queue does not produce.

**Rejected,** on paper.

- The latency of the leader's quorum hides the loss: only the faster followers count, so 4% of the samples are late and not 20%. It also misses a fault of the listening port.
- The leader's own overload signal rises with packet loss too, so it cannot veto a move.

**Cost.** Four calls per second for each follower, and one counter increment for each message of a client. The former leader declines for 10 minutes.

**What remains.** A server that has lost half of its cores, but answers pings within 150 ms, keeps its shards. That was probably KB44. So does a steadily slow one that has more load than the others. The return of a preferred leader still costs up to 4 s with 3,000 clients. Neither the thresholds nor the fix were tried on separate machines.

**Tests.** `leader_with_packet_loss_keeps_shard.py` and `SlowLeaderTest.*`.
