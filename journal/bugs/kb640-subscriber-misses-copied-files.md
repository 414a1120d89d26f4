# KB640, KB661: a subscriber misses copied, equal and renamed files

**Found by** independent tests, run by models. No byte was wrong, but a later reader had to fetch the file.

| Trigger | Cause | Fix |
|---|---|---|
| `cp` into a followed directory | Only buffered writes were announced | On a shard with subscribers, the writer loads the copy's extents in the background and announces them |
| Two equal files, of which the first is overwritten | The second held no reference to chunks that were already cached, and the first erased them by digest | All followed segments with one digest share one reservation |
| A rename from another shard, or by another mount | The writer caches no link then, and the leader needed one for the ancestors | The leader falls back on the inode's `LinkRecord`, which is authoritative |

The leader could have read a copy's extents itself. That saves the writer's queries, but needs a new kind of announcement.

**Cost.** With subscribers on its shard, a copy loads one page of extents for each 64 MiB. A file whose links are all older than format 7 is still missed after such a rename.

**Tests.** `follower_misses_copied_file.py`, `follower_misses_renamed_file.py`, and `SubscriptionTest.FetchesACopiedFile`, `FetchesAFileThatAnotherClientHasRenamed` and `ChunksOfEqualFilesAreDroppedWithTheLastOfThem`.
