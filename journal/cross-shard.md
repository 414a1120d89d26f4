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
