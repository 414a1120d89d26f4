# Name and listing capabilities are bits on inodes

## Problem

Clients must answer lookups from their caches, misses included: there are three failed lookups per
open. But 3,000 workers also publish into shared directories, and must not revoke each other at every
create, nor wait for a dead worker's lease.

## Options

Only the third was built.

| Option | State | A create revokes |
|---|---|---|
| One capability per directory | one holder per session and directory | every cached name of every session |
| A table of (directory, name, session), present or absent | a second table with a copy of each name, and its own revokes, releases and crossings. Absent names have no natural bound. | that name and the listing |
| `kName` on the child and `kList` on the directory | two bits in holders that exist anyway, because a lookup pins both inodes | the listing only |

A present name can only change by an operation on the inode that it names: remove, rename, or a rename
over it. That operation changes the inode's link count or change time, so it must revoke `kCache` there
anyway, and the same revoke takes `kName`. A holder costs 148 bytes with or without these bits.

`kName` is separate from `kCache` so that a path stays cached while another client writes the file,
and so that a lookup never waits for a writer.

## What it costs

- Absent names are cached only under `kList`. In a directory that others keep changing, each miss is a
  request.
- A link or unlink revokes every name of the inode, not only the one that changes.
- A positive lookup also takes `kList` if it can, because the bit covers the directory's times.

## Contended directories

`kList` is not granted within 1 s of another session's change. Measured on the state machine: 200
sessions and 500 creates by random sessions in one directory, with 20 failed lookups by random sessions
before each create.

| Time between creates | Revokes |
|---|---|
| 10 ms: the rule applies | 19 |
| 2 s: it never applies, which is also the count without the rule | 9,513 |

With a fixed period, a directory that changes every few seconds revokes everyone who looked since its
last change. Worse, if one of them has died, the next create waits for its lease. In
`SharedDirectoryTest`, with a create every 2.5 s and a client that lists the directory and dies, the
longest create took 9.8 s. With a create every 50 ms by 200 clients, the fixed period was enough.

So the period now grows by 1 s whenever a change comes from another session than the previous one, up to
30 s, and that test's longest create is below 1 s. It also never exceeds the time since the first of
those changes. Without that bound, a parallel build that fills a directory in one second would cost its
readers their cached misses for half a minute. A directory with one writer keeps the period of 1 s.

No rule can protect the first create in a directory that has been quiet: its readers must cache misses
without messages, and a silent reader may be alive and cut off.

The period must be a function of the log, and the log has only the proposer's wall clock. Comparing wall
times would keep a directory contended for an hour after the clock steps back by an hour. The state
machine sums the forward steps instead. A forward step ends the period early, which costs one round of
revokes and no correctness.
