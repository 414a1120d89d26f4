# KB730 to KB733: faults in the fixes of KB611, KB578, KB579 and KB19

**Found by** an independent test of those fixes, run by a model. KB730 to KB732 were regressions.

| ID | Effect | Cause | State | Test |
|---|---|---|---|---|
| KB730 | One second after all data servers had been silent for 1.4 s, a dead server stalled `fsync` for 2.4 s. 0.5.0 took 0.62 s | The suspect timeout followed the decaying peak of all heartbeat latencies, which outlasts an outage | **Narrowed** to 1.35 s. The common term follows the last latencies, and a running test reads it again every 250 ms | `DataOutageTest.EndedOutageDoesNotExtendTheSuspectTimeout`: 1,351 ms, and 2,327 ms with the mutation `suspect-by-peak-latency` |
| KB731 | Five restarted replicas wait for two servers that never had a replica | [KB578's rule](kb578-old-disks-of-smaller-group.md) assumes a hidden group of up to nine | **Open**, and now in the manual | `five_restarted_replicas_wait_for_other_servers.py`, an expected failure |
| KB732 | One stalled read of a spilled chunk blocked the flush of all other spilled files | No restore started while one was slow | **Fixed.** Up to 32 may be slow, which costs 32 chunks of memory beyond the limit | `one_stalled_spill_read_blocks_other_files.py` |
| KB733 | A starved daemon is evicted after a metadata outage of 0.8 leases | The watchdog's boost reads the shard's deadline, which the lapse clears | [**Fixed**](kb733-starved-daemon-loses-boost.md) | `starved_daemon_loses_session_after_outage.py` |

**What remains of KB730.** The server's own peak still holds the outage, and raises its timeout to the limit of 1 s. With 150 simulated clients the servers' busy delays dominate, and the fix gave only 2.15 s instead of 2.40 s.

**Left to try.** KB730: subtract the common peak from the server's own; that needs a run of the overload scripts.

**KB731 cannot be fixed by the answering servers' topologies.** That was the plan, and this history refutes it on paper. Of the replicas A to E, D and E are down. A, B and C add F and G, and commit a write with them.
Then A, B and C start from old copies, which a group of seven tolerates, D and E return, and F and G are silent. All five answers are those of the script, in which the shard never grew.
The data servers' topology can show a growth, but may lag, so it cannot rule one out. A fix has to store the growth on a majority of the data servers before the first promotion, as KB578's options describe.
