# KB28: a restart waits while another replica is down (open; no fix within the promises)

**Found by** a review of the restart rule.

**Symptom.** Of three replicas, A is down and B restarts. The shard waits for A, although two replicas run. Five replicas do so if two restart at once.

**Cause.** This history gives B and C the same disks and the same answers: C is cut off, A and B elect A and commit a synced write, A fails, and B starts from a copy of its disk from before that election.
If B and C elected a leader, they would lose that write, although only one disk of three is old, which the durability promise covers. No protocol among the replicas can tell the two apart.

**Options.** A counter that a disk's copy does not include, in a TPM or on a majority of the data servers, would tell. Written at each start, it would miss a copy that was made during the last run; written at each commit, it doubles the latency.
Trusting the disk turns a wait into lost data. Neither was tried. Five replicas avoid the wait for a single restart.

**Test.** The restart rule's tests in `tests/raft/restart_rule_test.cc` require the wait.
