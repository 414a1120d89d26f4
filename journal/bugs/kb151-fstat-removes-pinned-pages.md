# KB151: `fstat` loses the bytes of a read into a mapping

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** One job with a thread that called `fstat` got zero pages in its synced output.

**Cause:** A write-back changes the modification time, for which the kernel removes all pages, even [pinned ones](kb045-read-into-mapping.md).

**Fix:** The fix of KB45 covers a capfs source. For other sources, the kernel now discards the attribute replies of a file that may have stores.

**Cost:** Each `stat` of such a file is a request.

**Tests:** `fstat_loses_read_into_mapping.py`.
