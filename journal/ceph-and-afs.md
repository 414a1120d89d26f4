# What we take from Ceph and AFS, and what we do not

## Problem

A reader must never see or cache zeros or old bytes while another client has unflushed writes. Ceph capabilities and
AFS callbacks are the two long-lived designs for coherent client caches. This entry records which of their mechanisms
serve that promise. It is reasoning from a survey of their documentation and source; it contains no measurement of ours.

## From Ceph

| Mechanism | Decision | Reason |
|---|---|---|
| Separate bits for reading, caching, writing and buffering | Taken | Buffering is the only thing that makes the servers' data stale, so it must be revocable by itself |
| Revoke, flush, acknowledge, then grant | Taken | It is the promise |
| Conflicts are tested against issued bits, unacknowledged revokes included | Taken | Otherwise a grant overlaps a flush |
| A pin that no revoke removes | Taken | A replaced image must stay readable while it is loop-mounted |
| `stat` without a flush (the `XSYN` state) | Taken, as Lustre's glimpse | One question to the holder needs no extra lock state |
| Objects named by inode and offset, updated in place | Rejected | A missing object must read as a hole, so a fetch without a capability caches zeros. Our chunks are immutable, a missing one is an error, and only the map declares a hole |
| Size recovery by probing objects after a writer dies | Rejected | It finds the last object, not a complete prefix, and so can invent zeros. We commit size and map together, and log write intents so that a loss reads as `EIO` |
| Blocklists and an epoch barrier on the data servers | Not needed | An evicted client can still upload a chunk, but only a commit makes it reachable, and the log refuses that |
| Six counters against crossing messages (`cap_id`, `seq`, `issue_seq`, `mseq`, flush ID, `cap_gen`) | Replaced | Two ordered streams leave one crossing, a release against a grant, and one comparison settles it |
| Capabilities rebuilt from the clients after a failover | Rejected | It needs a reconnect window, 45 s by default. Ours are in the replicated log |
| A reference that delays the revoke for the whole fetch | Only for fairness | It cannot cover a lease expiry, and a stuck fetch stalls the writer |
| An open writable descriptor forces uncached I/O | Rejected | One idle descriptor would make 500 readers bypass their caches |
| Acknowledging before the kernel's pages are invalid | Rejected | It avoids a deadlock and returns old bytes |

## From AFS

| Mechanism | Decision | Reason |
|---|---|---|
| A persistent cache, revalidated with one status fetch per file | Taken | A reboot must not refetch 200 GB. Our grant carries the version |
| A counter of callback breaks, compared when a reply arrives | Taken, as the `FillToken` | It discards late fills without delaying the revoke |
| Dropping the cache when a volume is restored | Taken | Cached metadata is keyed by the shard's random incarnation |
| Buffering without permission, stored at `close` | Rejected | Readers cannot see unflushed writes, and do not wait for them |
| Continuing a store when a holder is unreachable | Rejected | The holder reads old bytes for minutes. We wait for its lease |
| Chunks labelled with a file version, without a checksum | Rejected | A version proves that the file did not change, not that the bytes were read under it. Our entries are keyed and verified by content digest |

## What it costs

A dead holder delays conflicting operations for one lease. Every cold grant and every first write costs a replicated log
entry. A writer's death makes ranges unreadable that Ceph would silently show as older bytes.
