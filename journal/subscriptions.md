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

## Results

`farm_handoff.py`, with the slowest reader's time over the link's time. Both targets (1.1; 0.1) were missed with 24 readers, which were not measured again after 9c9a912.

| Setting | `renamed_ratio` | `paced_ratio` |
|---|--:|--:|
| Before: idle machine, 24 readers | 2.02 | 1.21 |
| d4794e8: the same, three runs | 1.19 to 1.31; once 1.93 | 0.26 to 0.28 |
| Loaded machine, 12 readers | 1.21, 1.24 | 0.22 |
| The same with the swarm scheduler of 9c9a912, one run | 1.01 | 0.18 |
| Loaded, 1 reader | 0.97 | 0.11, 0.36 |
| Loaded, 6 readers at 10 Gbit/s, where the writer is the limit; before | 2.8; 5.9 | 1.75; 5.0 |
| Simulated, 400 MB, where a read costs no time: 24; 200 readers | not run; 1.38 | 0.05; 0.10 |

With 12 readers on the loaded machine, a subscription takes 50 MB from 0.9 s to 0.66 and 0.82 s. Up to 10 MB its effect is within the noise.
With 20 concurrent writers of 20 MiB and 6 subscribers, the three sampled mounts each fetched every byte once.
The run with 1.93 was the first on a new virtual machine, and its readers filled the page cache with untouched memory, which is the likely cause.

## Profile of the missed targets

In `paced` on the idle machine, close and rename take 0.04 to 0.1 s and the open 0.01 to 0.06 s. The other 0.9 s are the 24 concurrent passes over the mounts' own caches, 12 GB on 32 virtual cores.
The half of the file that is in memory takes 0.16 s per 100 MB, and the half on the cache disk 0.2 to 0.25.

| CPU-seconds of all 24 passes | |
|---|--:|
| FUSE's copy to the reader | 8.7 |
| Reading and checking the cache disk, in parallel with it | 5.3 |
| Wake-ups and polling of the request threads | 5.3 |
| The benchmark's reader: its comparison; the rest | 2.2; 2.8 |

The copy and the comparison alternate in each reader, and take 0.45 s of its 0.4 s. One reader alone needs 0.39 s for everything. So the remainder is the machine's memory bandwidth, which real workers do not share.
The page cache would add a copy, and cannot be filled before the grant (I6). Passthrough reads break I8. Neither was tried. `renamed` is its upload, 0.85 to 1.05, plus the same pass.

## Failures

| Failure | Found by | Fix |
|---|---|---|
| After a failover, a finished feed confirmed chunks that only the previous feed had named | Writing the model (`WITHOUT_FEED_ID`) | Feeds have an ID |
| A read that failed with `EIO` turned an uncommitted chunk into an ordinary cache entry | `FollowTest` with a killed writer | A read releases only the chunks in its map |
| A silent writer's feed expired after 10 s, just before its eviction, so the final check never ran | `FailedReadKeepsNoUncommittedChunk` | A feed lasts while it has a writer and a subscription |
| The third 500 MB file in a 1,200 MB cache fetched 130 MB twice: 1.54 instead of 1.2 | The mounts' metrics | The first read of a followed chunk had counted as a reuse, so the earlier files were hot and the new one was not. Unread chunks now outlast all others; staging too |
