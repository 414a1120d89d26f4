# Seeing who waits for whom

## Problem

`top` and `inspect` need four things that a shard does not have: request counts by client and file, the time for which each waiter has
waited, a writer's dirty bytes, and the path of an inode. They must cost the request path nothing, and must not disturb what they observe:
a `stat` of the file sends the writer a glimpse and waits for it, and a lookup takes capabilities.

## Counts

| Option | Verdict |
|---|---|
| Counters in the state machine | Not built. They miss the unlogged lookups, and would enter the snapshots |
| Decaying counters that always run on the leader | Not built. Every request would pay the cost below |
| Count only while a `top` call is open | Chosen. Otherwise the cost is one test of an empty list for each message. The price is that `top` takes its interval, and has no history |

The files are counted in a Misra-Gries summary of 1,024 counters. CPU time of `ActivitySample::add_request` in a loop of 2 million requests
from 500 sessions, three runs each, at a load average of 40 on 32 cores:

| Requests | ns each |
|---|---|
| GetAttributes of 100 inodes | 46-52 |
| Lookups of 100 names | 117-131 |
| Lookups of 100,000 names, which overflow the summary continually | 148-211 |

A lookup also counts for its directory. Without that, a scan of many distinct names would leave no row.

## Wait times

A time in each waiter would change the replicated state and its format, for both the wait queue and the lock table. A timer on the leader
would restart the times at each failover, which is when they matter. Instead every replica scans the waiters before it applies a command,
at most once in 250 ms of the log's wall time. A waiter that is new in a scan came with a command less than 250 ms after the previous scan,
however long the shard was idle since. The scan's cost with very many waiters or locked files was not measured.

## Dirty bytes and paths

A glimpse carries the dirty bytes, but is a logged event, and an unanswered one makes the session stuck. Reporting them in every renewal
would cost all the time. So the leader sends a one-way query when asked, and waits 1 s. Silence is itself the answer that the operator needs.

The same query returns the entry that the client has cached for an inode, since no record leads from a file to its names. A reverse index
would add a write to every create. A waiting removal has revoked that entry, so its name comes from the request. Directories have a parent
ID, and are searched for there.

With 64 shards on one machine, two waiters and two stopped data servers, one `capfs top` took 1.26 s, of which 1 s is the interval, and one
`capfs inspect` 0.15 s.

## A wrong assumption

Client names were escaped in the logs, but were protobuf `string` fields, which do not parse with invalid UTF-8. They are now `bytes`.
