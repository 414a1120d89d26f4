# KB55: touch of a directory erases the record of its lost creates

**Found by:** An independent test of the metadata core, run by a model.

**Symptom:** After `utime` and a create, a directory with 20 of 40 files was renamed without an error.

**Cause:** The client inferred a removal from a difference between the modification times of the directory and its marker.

**Fix:** No create removes the marker any more, and batching is off by default; see [KB9](kb009-lost-batched-creates.md).

**Cost:** As for KB9.

**Tests:** `directory_touch_hides_lost_creates.py`, which now mounts with `--batch-creates`.
