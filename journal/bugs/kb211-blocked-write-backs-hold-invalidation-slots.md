# KB211: a healthy client lost mapped stores during an outage of the data servers

**Found by** an independent test of the core with recorded histories, run by a model.

**Effect.** The dirty memory was full, and another mount read 16 mapped files of one shard and then one of another. That shard's lease lapsed, and the watchdog
discarded the stores to all of them.

**Cause.** The 16 invalidations waited for their write-backs, and held all slots for writable nodes. The 17th made no progress, and the lapse then waited for it.

**Fix.** The invalidation of a writable node gives its slot up after 10 ms, and the pool of invalidating threads has no limit.

**Cost.** Threads for each file whose write-back is blocked. The limit on the files with pages bounds them.

**Test.** `blocked_write_backs_lose_mapped_stores.py`.
