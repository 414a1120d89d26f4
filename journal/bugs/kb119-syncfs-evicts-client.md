# KB119: `syncfs` of many dirty files got the client evicted

**Found by** an independent test of access control, run by a model.

**Effect.** With 48,000 dirty files that had 4 KiB of extended attributes each, the shard evicted a healthy client, and another job lost its writes.

**Cause.** The client sent all commits at once. The shard retains each reply until a later request acknowledges it, and those requests queued behind
the commits.

**Fix.** At most 1,024 commits of flushes are unanswered for each shard, whatever has started them.

**Cost.** A flush of more files needs one round trip for each 1,024.

**Test.** `syncfs_of_many_files_evicts_client.py`.
