# KB800: the image prefetch repeated without end on a failing cache disk

**Found by** an independent test, run by a model. 1,500 reads of a 16 MiB image fetched 414 to 972 MiB. It was a regression of the [image prefetch](../image-prefetch.md).

**Cause.** `release_memory` counts a queued write as stored. If that write failed, the chunk was in no tier, and each miss made 17 segments candidates again.

**Fix.** There are two independent parts.

- A chunk whose write fails returns to the memory tier. This also covers the early releases of stripe leaves and uploads.
- A segment is prefetched at most once in 10 minutes. This bounds the traffic if the memory cannot hold the image either, or the disk cache thrashes.

Deferring the release until the write has succeeded was not built: it would also erase the compressed copy that the prefetch inserts after its release.

**Numbers.** With both parts, the script fetches 17 or 18 MiB, as without the errors.

**Cost.** After an eviction or `cache clear`, a mounted image has only demand reads for up to 10 minutes.

**Tests.** `image_prefetch_repeats_on_failed_cache_disk.py`, `DiskFaultTest.ReleasedChunkStaysInMemoryIfItsWriteFails` and `ImagePrefetchTest.EvictedImageIsFetchedAgainOnlyAfterAnInterval`.
