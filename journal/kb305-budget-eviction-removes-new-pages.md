# KB305: an eviction for the page budget removes the newest pages of a mapping

**Found by:** The project's CI, on a loaded machine.

**Symptom:** `device_read_into_large_mapping_loses_data.py` failed once in seven runs. One process filled a shared mapping with `O_DIRECT` reads from a loop device, and the synced file had wrong bytes in the 8 MiB around 1,500 MiB, where the second eviction starts.

**Cause (inferred from that offset):** `evict_old_pages` invalidated everything except the newest pages, so also the range in front of them, which had no pages yet. The next READ overlapped that call, which was abandoned and kept running.
It then removed the pages of that READ, which the job had pinned meanwhile, as in [KB45](kb045-read-into-mapping.md).

**Fix:** The eviction covers only pages that were answered. A second pass over the same mapping can still meet such a call; that is part of KB45.

**Cost:** None.

**Test:** `PageCacheTest.EvictionFromWritableNodeCoversOnlyOldAnsweredPages`, which fails without the fix.
