# KB86: after a restart, a file handle opens another file

**Found by:** An independent test of the kernel interface, run by a model.

**Symptom:** `open_by_handle_at` returned a different file.

**Cause:** The handle is the node ID, and each daemon counted from 2.

**Fix:** The first node ID is a random number below 2^62, so an old handle gives `ESTALE`.

**Cost:** None.

**Tests:** `file_handle_opens_other_file.py`.
