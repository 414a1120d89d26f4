# KB100: `cache verify` ignored a damaged index

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** With one flipped bit in an index file, it reported 7 entries of 8, none damaged, and exited with 0. No wrong byte was served.

**Cause:** It saw only the slots that `load_index` had accepted.

**Fix:** `load_index` counts the written slots that it omits, because they are damaged or point beyond the data file, and `verify` reports them.

**Cost:** The cache is never synced, so `verify` can also exit with 1 after a power loss.

**Test:** `cache_verify_ignores_damaged_index.py`.
