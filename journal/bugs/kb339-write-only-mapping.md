# KB339: a read into a write-only mapping fails with `CONFIG_PROC_MEM_FORCE_PTRACE`

**Symptom:** `EIO` on Debian's Linux 7.3.

**Cause:** The daemon verified its store through `/proc/TID/mem`, which on that kernel respects the missing `PROT_READ`.

**Fix:** On every kernel, it verifies such a mapping with a direct read of the file, through `/proc/TID/map_files`. Comparing frame numbers in `pagemap` was rejected, because a freed page is often reused at once.

**Cost:** One open and one write-back for each request into a write-only mapping; not measured.

**Test:** `read_into_write_only_mapping_fails.py`.
