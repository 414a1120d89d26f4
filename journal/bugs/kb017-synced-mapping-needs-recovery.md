# KB17: a synced file with cached pages gives `EIO` after its client dies

**Found by:** `capfs check`; see [the dependency review](../dependency-review.md).

**Symptom:** The file is incomplete until `capfs recover`, although no store was lost.

**Cause:** `fuse_page_mkwrite` sends no request. So after the `fsync`, a client that has stored again and one that has not send the servers the same messages.

**Fix:** None is possible while a page is cached beside an `O_RDWR` descriptor: a readable file would hide a lost store. A design review by a model tried to remove the pages at each `fsync`. One later load brought the error back, and `msync` with a scan of 16 MiB took 29 ms instead of 2.8 ms.
More invalidations would also expose [KB45](kb045-read-into-mapping.md).

**Cost:** `capfs recover` restores every saved byte.

**Tests:** `synced_mapping_needs_recovery.py`, an expected failure.
