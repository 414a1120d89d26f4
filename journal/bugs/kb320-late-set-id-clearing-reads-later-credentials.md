# KB320: the clearing of set-ID bits after a truncation used the caller's later credentials

**Found by:** An independent test of the fix for [KB209](kb209-older-descriptor-keeps-set-id-bit.md), run by a model. That fix caused it.

**Symptom:** With the trigger of [KB319](kb319-late-set-id-clearing-undoes-chmod.md), root truncated a file and then dropped its privileges, and the set-user-ID bit was lost. A user who called `seteuid(0)` after a truncation kept it.

**Cause:** The daemon read the caller's capabilities in a background task, after the truncation had returned.

**Fix:** It reads them before the reply.

**Cost:** None measured.

**Tests:** `late_set_id_clearing_removes_bit.py`.
