# Two replicated streams per session, with the waiters in the replicated state

## Problem

A reader may wait minutes for a 3 GB flush, and the leader may change meanwhile. Grants, revokes,
releases and retries cross on the network, and each crossing that is resolved wrongly leaves a client
caching without a capability.

## Options

Only the third was built. The first two were rejected by reasoning, not by measurement.

| Option | Crossings | Failover |
|---|---|---|
| One call per operation, a table of retry results, revokes as calls to the client | A revoke can overtake the reply that grants the bits, so the client needs a version per grant and must hold early revokes. | Blocked calls are lost and retried in any order, so a waiter loses its position. |
| Two streams, but waiters in the leader's memory, logged once they can run | Ordered | The leader must predict the state after its uncommitted proposals to decide what can run. A request that waits leaves a gap in the logged sequence. |
| Two streams, every request logged on arrival, waiters replicated | Ordered | A new leader restarts the timers and resends events. Nothing else differs from a follower. |

With the third, the whole capability protocol is a function of the log. The tests drive it with no
network or clock, and run a second replica that is saved and loaded before every command.

## Scheduling the waiters

The simple rule, "after each change, examine every waiter of the inode", is quadratic: 500 holders
acknowledge one writer while 500 readers queue behind it. Instead, the holders of an inode are sorted
by their bits, so a conflict test skips whole groups, and a change schedules only the waiters that it
can unblock. The tests count examinations, not time:

| Scenario | Examinations |
|---|---|
| 500 readers behind one writer, which commits 50 times | 500, and one revoke |
| 500 holders acknowledge one writer, with 500 readers behind it | 1,000 |
| 300 holders of a listing acknowledge 300 creates | at most 600 |

A strict queue on a directory would form a convoy: an unlink waits for a slow writer, a chmod of the
directory queues behind the unlink, and every create queues behind the chmod. So a change of entries
takes no position in the directory's queue. It only stops new `kList` grants.

A GetAttributes whose writer loses `kBuffer` is answered before any other waiter. In ticket order, an
older exclusive waiter would run first and the request would wait again for the new writer.

## Cost

`FileState::apply` on RocksDB, 100 requests per command, no Raft and no network. Three runs on a
32-core AMD EPYC virtual machine with a load average of about 25, so the times are pessimistic.

| Work | Runs |
|---|---|
| Cold lookup among 200,000 files with 100 sessions: grant, pin, first map page | 54, 50, 52 µs; 25 bytes of log |
| Create and commit of one chunk | 48, 53, 75 µs |
| 500 readers queue and are granted | 3.3, 2.2, 4.0 ms |
| 5,000 readers queue and are granted | 30, 50, 47 ms |
| A writer revokes 500 holders | 1.4, 1.8, 2.1 ms |
| A writer revokes 5,000 holders | 17, 31, 24 ms |
| Save 975,646 holders (5.8 MB) | 314, 360, 323 ms |
| Load them (144 MB of heap, 148 bytes each) | 2.2, 2.4, 2.4 s |
| Evict them | 3.8, 4.5, 4.7 s |

So one shard applies about 20,000 cold lookups per second. A profile of the whole run showed no single
cause: RocksDB point reads had 26% of the samples and writes 18%. Saving blocks the loop for 0.3 s per
million holders, which needs an incremental or copy-on-write table before a shard holds several million.

## What was wrong at first

- All expired sessions were evicted in one command. At 4 to 5 µs per holder, 500 dead workers with
  10,000 holders each would block every replica for over 20 s, far beyond an election timeout. The
  leader now evicts 131,072 holders per second, starting with the sessions that block someone.
- The first plan for a client that acknowledges no events was to evict it at once. That would end its
  lease at the authority before its own. The leader stops renewing instead, and waits.
- Random renames, compared with Linux, differed in one case: replacing an ancestor of the source is
  `ENOTEMPTY` even if the source is a file. The code returned `EISDIR`.
- The fuzzer overflowed the conversion of a wall time near -2^63 ns.

## Model

`models/capabilities.pml` has 1,098,350 states, checked in about 4 s with no violation. Each of ten
variants without one safeguard fails within 634,000 states. The model found no bug in the design.

## Removing safeguards from the code

Each change was made alone, against the 110 tests in `tests/files/`.

| Change | Failing tests | For example |
|---|---|---|
| Grant without waiting for the acknowledgement | 64 | `StormOfReadersCostsOneRevokeAndLinearWork` |
| Apply a release that crosses a report | 25 | `ReleaseThatCrossesAGrantIsIgnored` |
| Let an optional grant pass a waiter | 28 | `WaitersAreServedInArrivalOrder` |
| Forget the intent at an eviction | 4 | `EvictionAfterCreateMakesTheWholeFileIncomplete` |
| Accept a commit under the shared bits | 1 | `StormOfReadersCostsOneRevokeAndLinearWork` |
| Propose a request after its lease expired | 1 | `LeaseIsCheckedWhenAQueuedRequestIsProposed` |
| Renew an expired lease | 1 | `ExpiredLeaseIsNotRenewedAndOnlyTheLogEvicts` |
| Count the leader's own pause against the leases | 1 | `PausedLeaderEvictsOnlyDeadClients` |
| Do not retry events that a full connection refused | 1 | `EventsRefusedByAFullConnectionAreSentWithoutARenewal` |
