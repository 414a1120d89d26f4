# KB123: a slow or stalled cache disk blocked calls that need no cache

**Found by** an independent test of the client's data path, run by a model.

**Effect.** With a slow disk, one reading job blocked every `write()` for as long as it read. With a stalled disk, appends and repeated reads hung.

**Cause.** An upload waited for the cache's write queue until 1 s after the last completed write, and each fill restarted that second. Timed-out cache
reads kept all 32 disk threads, which the mount also uses to inspect callers.

**Fix.** The second counts from the start of the wait. At most 16 cache reads run at a time, beside the 8 writes.

**Cost.** The queue depth of cache reads falls from 32 to 16; the effect on throughput was not measured.

**Test.** `reads_starve_writes_on_slow_cache_disk.py` and `stalled_cache_disk_blocks_reads_and_appends.py`.
