# KB176: `read()` into a mapping without `PROT_READ` fails

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** The call gave `EIO`.

**Cause:** [The fix of KB45](kb045-read-into-mapping.md) read its store back with `process_vm_readv`, which needs that permission.

**Fix:** It reads `/proc/TID/mem`.

**Cost:** None. A kernel that restricts forced access through that file still gives `EIO`.

**Tests:** `read_into_write_only_mapping_fails.py`.
