# Subscriptions: announce durable chunks, outside the log

## Problem

A file that is written, closed and renamed crosses the writer's link and only then the readers': 2.02 times the link's time in `farm_handoff.py --scenarios renamed`. From a tool at 70% of the
link rate it takes 1.21, although the link had time for all of it during the writes. The roofline of both is the upload that remains after the last write (0.9; 0), plus the reader's pass over its own cache.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Commit in steps while a subscriber exists, and stage | A log entry per step, and a crash would expose partial content that nobody had asked for |
| Keep subscriptions in the replicated state | A format change, and a directory's subtree spans shards. A poll rebuilds them after a failover for free |
| Push one-way grants, as staging does | Needs its own acknowledgements. A poll with a cursor has order, retry and flow control |
| Take a read grant at the end, to learn the committed map | The rename that follows would have to revoke it from every subscriber |
| Always announce | One call per written file on every shard. A notice limits that to shards with subscribers |
| The writer announces, the leader keeps a feed, and subscribers poll | |

The subscriber keeps the announced extents in a second `CachedInode` with only `kStage`. The fetcher and the swarm need no change, and no read can find those extents.
Segments are announced in the order of the writes, because a member's `completed_offset` promises everything before it. One slow upload therefore delays the subscribers.

## Failures

| Failure | Found by | Fix |
|---|---|---|
| After a failover, a finished feed confirmed chunks that only the previous feed had named | Writing the model (`WITHOUT_FEED_ID`) | Feeds have an ID |
| A read that failed with `EIO` turned an uncommitted chunk into an ordinary cache entry | `FollowTest` with a killed writer | A read releases only the chunks in its map |
| A silent writer's feed expired after 10 s, just before its eviction, so the final check never ran | `FailedReadKeepsNoUncommittedChunk` | A feed lasts while it has a writer and a subscription |
| The third 500 MB file in a 1,200 MB cache fetched 130 MB twice: 1.54 instead of 1.2 | The mounts' metrics | The first read of a followed chunk had counted as a reuse, so the earlier files were hot and the new one was not. Unread chunks now outlast all others; staging too |
