# KB2: two old disks of five confirmed each other's loss

**Found by** a review of the project's records, and reproduced by an independent test, both run by a model.

**Symptom.** A file was synced on three of five replicas. Two of them restarted from old disks while the third was paused. The file was gone.

**Cause.** A restarted replica needed the answers of three others, and after 500 ms it also counted those that had restarted themselves.

**Fix.** With five or more voters it needs a majority of answers from replicas that have caught up, or the answers of all other voters.
In the second case at most one of the four answers is from an old disk, so one is from the third holder of any committed entry.

- Removing the delay was not enough. Three disks can be old in turn, never more than two at a time, and a replica could collect a false
  answer from each. So the first answer of any process begins a new query round, and an unverified answer counts only in the newest round.
- A power loss after which one of five disks is empty would then have stopped the shard for good. An empty disk is one of the two tolerated
  faults, so its answer counts as that of its server. For that, an empty replica now joins the group of a majority without a leader.
  Joining only the topology's incarnation was tried first, and failed seed 57 of `RandomFaultTest`, whose groups have no topology.

**Cost.** Five replicas wait for a server that is down if two or more of the others restart at once, as after a power loss. No disk can prove that it
is not an old copy, so the operator decides, with `override-restart-wait`. A start of all five takes one more query interval, 100 ms.

**Limit.** The old disks must be a minority of every membership since their copies. Two copies from the time when the group had three voters
form a majority of that group; see [KB578](kb578-old-disks-of-smaller-group.md).

**Tests.** `two_old_disks_lose_synced_file.py`, `RestartRuleTest.TwoOldDisksDoNotConfirmEachOther`,
`RestartRuleTest.AnswerDoesNotCountTogetherWithThatOfLaterProcess` and `RandomClusterTest.IsSafeWithTwoOldDisks`.
The random test missed the bug in 400 seeds with independent faults, and finds it with a directed one.
The Spin model has no violation with two old disks (2,564,562 states), and finds one under the old rule. It injects the faults only after the
first commit: without that limit, the search passed 4 GB and was stopped. It has the query rounds, but its two restarts do not need them.

Two tests asserted the unsafe behaviour, and were replaced: `UnverifiedAnswersAreUsedOnlyAfterDelay`, and the dead fifth server in
`GroupRecoversFromTotalPowerLoss`. `FourRestartedReplicasNameTheFifthAndObeyTheOverride` now covers that case.
