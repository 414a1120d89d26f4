# KB101: `warm` reported success for data that was not cached

**Found by:** an independent test of the client's data path, run by a model.

**How it showed:** With a cache disk of 40 MB/s, 447 of 600 MiB came from the servers after the next mount.

**Cause:** The client skips cache writes while their queue is long, and `warm` read as fast as the network allowed.

**Fix:** `warm` waits while more than 16 MiB are queued, for up to 2 s per 8 MiB, and warns if the mount has skipped a write meanwhile.

**Cost:** It runs at the speed of the cache disk.

**Test:** `warm_skips_most_data_on_slow_cache_disk.py`.
