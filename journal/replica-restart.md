# Restarting a replica whose disk may be an old copy

## Problem

A restored virtual machine or a damaged last log record gives a replica an older state of its disk,
and the replica cannot tell. Raft is then unsafe: the replica can vote twice in a term, or elect a
candidate that lacks an entry which it helped to commit.

## The rule

1. A restarted replica neither votes nor acknowledges until a majority of the voters, not counting
   itself, has reported its term and durable log. Waiting replicas answer too.
2. It then abstains for the rest of the newest reported term.
3. Until its own log is as new as the newest reported one, it does not campaign, and votes only for a
   candidate whose log is.
4. Answering a query changes the responder's *restart epoch*, which every message carries. A candidate
   or leader that sees an epoch change discards the votes or acknowledgements that it has collected,
   and starts a new *round*. Replies to earlier rounds are ignored.

## The starting design was unsafe with five replicas

It had steps 1 to 3 only. A acknowledges an entry to leader L, loses it, and queries B, D and E, none
of which has it yet. Then B acknowledges it, and L commits with L, A and B. Now A, D and E can elect a
leader without it. Votes have the same race. With three replicas the query always includes L.

| Option | Assessment |
|---|---|
| Require the leader's answer | Does not cover a candidate, nor a total power loss. |
| Abstain for one more term, relying on pre-vote | Covers votes only, and costs a failed election after a total power loss. |
| Wait until old replies have expired | Makes safety depend on clocks and pauses. |
| Ordered incarnation numbers on every reply | A replica with an old disk does not know its next number, so this needs another query phase. |
| Unordered epochs and rounds | Chosen. Two 64-bit fields per message, and one heartbeat round trip per epoch change. |

The first four were rejected by reasoning and not built. Step 4 works because B's acknowledgement
either precedes its answer, which then reports the entry, or carries a new epoch, and then L asks A
again. It also makes the leader notice a follower whose log went backwards.

## Membership

The old disk has an old membership too, so the majority is taken from the newest reported log.

- With one or two voters, the others are not a majority, and the group may have grown without them.
  The replica then also needs the answer of every learner.
- **Found by the random test, in one of 24,000 seeds.** C appended the removal of A and was cut off. A
  was elected with B's vote. B restarted with an old disk, learned the membership {B, C} from C, asked
  nobody else, and elected C in the same term. Now an uncommitted change to two voters also needs a
  majority of the previous membership. For that, log records carry the commit index: otherwise a total
  power loss would wait for a server that was removed long ago.
- A learner's log sets no limit in step 3. The leader sends while it syncs, so after a power loss a
  learner can hold an entry that no voter has, and nobody could be elected. In exchange, a leader
  commits nothing under a new membership before the entry of that membership.

## Model

`models/replica_restart.pml` has two terms and a fixed membership, so the cases above are outside it.

| Configuration | States | Result |
|---|---|---|
| 3 replicas, any 2 restarts | 975,865 | no violation |
| 3 replicas, any 3 restarts (31 s, so not in CTest) | 3,474,073 | no violation |
| 5 replicas, 2 campaigns, 1 restart of a replica that does not campaign | 1,532,195 | no violation |
| 5 replicas, no limit on campaigns | | did not finish in 30 s on a busy machine |

| Removed | Model | Named test | Random test |
|---|---|---|---|
| The whole query | two leaders | 9 tests | detected in 400 seeds |
| Excluding itself from the majority | two leaders | not tried | not tried |
| Answering while waiting | waits forever | not tried | not tried |
| Step 2 | two leaders | `ForgottenVoteIsNotCastAgain` | not in 2,400 seeds |
| Step 3 | lost entry | `ReplicaVotesOnlyForLogAsNewAsReported` | detected in 400 seeds |
| Epochs | lost entry | `AcknowledgementForgottenBeforeCommitIsNotCounted` | detected in 2,400 seeds |
| Rounds | lost entry | the same, extended because no test detected it | not in 2,400 seeds |
| Asking the learners | outside the model | `OldMembershipDoesNotShrinkQuery` | not in 2,400 seeds |
| Asking the previous membership | outside the model | `UncommittedRemovalDoesNotShrinkQuery` | not in 2,400 seeds |

I expected random faults to find these races, and they mostly do not: without epochs, 8,000 seeds
passed. It took a directed three-phase fault, and an invariant on the quorum itself instead of its
consequences, to detect that one. The evidence for the others is the model and the named tests.

## Limits

- This rule tolerated one old disk at a time: two could confirm each other's loss. [KB2](bugs/kb002-two-old-disks.md) extends it to two of five.
- A group of one voter has no protection, nor has a disk copy from the time when it had one member.
- With up to four voters, a restart waits while another voter is down or has lost its disk. The status
  names the missing servers, and `Node::override_restart_wait()` ends the wait at the risk of loss. A
  follower that has applied entries lost in this way refuses the leader's log and needs an empty disk.
