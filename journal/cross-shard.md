# Operations on several shards

## Problem

Every inode was on shard 0, because a new inode went to its parent's shard. Once `mkdir` spreads
directories, an entry and its inode can be on different shards, and a `rename` can involve four: two
parents, the moved inode and the replaced one. Such an operation must be atomic, survive a crash at
any step, keep every client cache coherent, and not form a cycle.

## Options

These were compared on paper. Only the chosen ones were built.

### Protocol

| Option | Result |
|---|---|
| Ordered steps without locks: add the link, set the destination, remove the source | Both names are visible for a while, an exchange is visibly half done, and each step needs its own undo. Rejected. |
| Two-phase commit whose prepare step waits for the revokes | A lookup must wait for a prepared name, so it would wait for a dead holder while it has the kernel's directory lock. Rejected. |
| Lock, freeze, commit | Chosen. Only the lock step waits for clients, and reads pass a lock. Reads wait only for a frozen record, which depends on servers alone. |

### Validation

Each participant could check its part of the POSIX rules, which would be a second copy of them.
Instead the coordinator runs the existing planner on records that it reads from the shards: once to
learn what to lock, and again under the locks. If the second plan needs other locks, it starts again.
Participants contain no rule. The cost is that renames onto one name are not served in order: the
winner changes the replaced inode, and the others retry.

### Recovery

Only the request and the decision are in the coordinator's log. A shard with an old lock asks the
coordinator whether the attempt is still running or decided, and otherwise releases it (presumed
abort). The first sketch identified a commit by its attempt. A delayed copy of the lock and commit
messages would then apply a link count change twice. So a commit names the ticket that the
participant gave to the lock, and a ticket is never reused.

### Caching an entry whose inode is on another shard

| Option | Result |
|---|---|
| `kName` from the inode's shard | Wrong: the entry's shard changes the entry, and its lease is independent. |
| One bit on the parent for all its remote entries | Each `rmdir` would revoke from every client that walked through the parent, and one dead client would delay all of them. Rejected. |
| A *name ID* in the entry, from the ID space of the entry's shard | Chosen. `kName` is held on that ID. Revokes, releases, pins and the end of a session work unchanged on both sides. |

### The requester's own capabilities

A local operation does not revoke from its requester, because the reply updates its cache in stream
order. The streams of other shards are not ordered with that reply, so those shards revoke from the
requester like from any client. The coordinator commits its own part last, in the step that sends the
reply, so on that shard nothing changes.

### Placement

The client picks a random shard for each directory. The alternative, the parent's shard below some
depth, makes most `mkdir` calls local, but leaves a large tree on one shard. It was not built.

## Measurements

One run each, through a mount, on a machine whose processors and disk were shared with several
builds (load average 35 on 32 cores). Only the ratios mean anything.

| 200 sequential calls | 1 shard | 4 shards |
|---|---|---|
| `mkdir` | 0.72 s | 3.08 s |
| `touch` in one directory | 1.53 s | 1.38 s |
| `rename` to another directory | 1.21 s | 3.75 s |
| cold `stat` of those files | 1.79 s | 1.76 s |
| `cp -r` of `src/` (not 200 calls) | 3.24 s | 2.97 s |

A remote `mkdir` is seven log entries in sequence instead of one: request, two locks, decision,
commit, finish, and the client's pin. Not tried: taking the coordinator's lock in the request's
entry, and creating the inode without a lock, which would leave five.

## Do the tests find a missing safeguard?

Each safeguard was removed in turn. The simulation ran seeds 1 to 100 with four shards.

| Removed | Scenario tests | Failed seeds |
|---|---|---|
| The move lock | fail | 0 |
| Waiting for a frozen record | passed | 29 |
| The revoke of a name ID | fail | 26 |
| Releasing abandoned locks | fail | 34 |
| Keeping the locks of a decided attempt after a leader change | passed | 1 |
| Comparing the locks of the second plan | fail | 6 |

The two rows that passed led to `DecidedRenameStaysFrozenUntilTheNextCoordinatorCommitsIt`,
which fails for both. The
random workload does not find a cycle, because two crossing directory moves are too rare in it.

The first 1,500 seeds with four shards had two failures, neither in a transaction: a glimpse answer
during a truncation, and a chunk whose only intact copy was on a former member of its copyset. Then
1,500 seeds each with two, three and four shards passed, and later 2,500 each with three and five.

On real mounts, 12 threads on three mounts made random namespace calls in one small tree for 45 s,
while a metadata server was killed four times. `capfs fsck` found no fault during or after the run,
and the slowest call took 1.5 s. About 2% of the calls failed with `ESTALE`. One shard gives a
similar rate (335 against 248 in 15 s, with about twice the calls), so the transactions are not the
cause. The cause was in the kernel; see [moved-directories.md](moved-directories.md).

## Checking a running cluster

`capfs fsck` scans the shards one after another, so a concurrent `rename` looks like an orphan or a
second link. A consistent snapshot would have to stop all transactions. Instead a fault counts only
if a second scan finds it again and the inode's change time is the same in both, since every change
of a link sets that time. The price is that a file that is being written is not judged.

## Adding shards

A client cannot use a shard that its configuration lacks. If one worker created a directory on a new
shard before the others knew that shard, they could not enter it. So `placement_shard_count` keeps
new directories on the old shards until every process has the new `shard_count`. Putting the shard
count in the cluster map would avoid the remounts, but every server would have to start replicas, and
the watchdog to add deadlines, at run time.
