# KB305: an eviction for the page budget removes the newest pages of a mapping

**Found by:** The project's CI, on a loaded machine.

**Symptom:** `device_read_into_large_mapping_loses_data.py` failed in 2 of 27 runs. One process filled a shared mapping with `O_DIRECT` reads from a loop device, and the synced file had wrong bytes at and after 1,000 or 1,500 MiB, where the evictions start.

**Cause (inferred from those offsets):** `evict_old_pages` invalidated everything except the newest pages, so also the range in front of them, which had no pages yet. The next READ overlapped that call, which was abandoned and kept running.
It then removed the pages of that READ, which the job had pinned meanwhile, as in [KB45](kb045-read-into-mapping.md).

**Fix:** The eviction covers only the answered pages, merged into 16 ranges.

**Remains, as part of KB45:** a second pass over the mapping, and a pass in random order, which an independent test of this fix, run by a model, found in 9 of 9 runs (`scattered_mapping_exceeds_budget.py`).

**Failed attempt:** With exact instead of merged ranges of the newest pages, that script still failed in 2 of 3 runs. The merged old ranges cover later READs, and exact ones would take one call for each page.

**Cost:** None.

**Test:** `PageCacheTest.EvictionFromWritableNodeCoversOnlyOldAnsweredPages`, which fails without the fix. The script then passed in 20 of 20 runs.
