# KB219: the `fsync` of an ancestor makes `recover` keep a file of zeros

**Found by:** An independent test of recent fixes, run by a model.

**Symptom:** A job sized and wrote its output, another synced the mount's root, and the daemon died. `recover` kept 100,000 zeros instead of removing the file.

**Cause:** The fix of [KB8](kb008-recover-removes-synced-file.md) marked every file without a committed extent below the directory, although that call flushes nothing.

**Fix:** It marks only the directory's own files, and no call marks a file that has unsaved writes.

**Cost:** None.

**Tests:** `directory_sync_makes_recover_keep_zeros.py`.

A first version also skipped every mapped file at `syncfs`, which writes its pages back (`recover_removes_mapped_file_saved_by_syncfs.py`).
