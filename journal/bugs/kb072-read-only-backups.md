# KB72: A write-protected backup was overwritten, and a read-only one was refused

**Found by:** an independent test of the operator's tools, run by a model.

**How it showed:** `backup create` replaced a backup whose files had mode 0400. `backup verify` and `restore` failed on a read-only file system.

**Cause:** Every file was opened with `O_RDWR`, and `create` took any error of that open for the absence of a backup.

**Fix:** Checked files are read with `OpenMode::kReadOnly`. `create` lists the directory, and fails if it cannot or finds a manifest.

**Cost:** None.

**Test:** `backup_overwrites_write_protected_backup.py`, `read_only_backup_cannot_be_restored.py`.
