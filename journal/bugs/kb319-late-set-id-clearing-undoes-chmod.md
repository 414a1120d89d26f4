# KB319: the clearing of set-ID bits after a truncation undid a later `fchmod`

**Found by:** An independent test of the fix for [KB209](kb209-older-descriptor-keeps-set-id-bit.md), run by a model. That fix caused it.

**Symptom:** A set-user-ID file had dirty mapped pages, and another mount's `touch` started a revoke. The owner's `ftruncate` and `fchmod(4755)` succeeded, and the mode was 755.

**Cause:** The truncation returned while the clearing still waited for the file's attributes. Its request then followed that of the `fchmod`.

**Fix:** The clearing uses the mode in the truncation's result, and starts before the reply. A change of the mode on the same mount waits for its end.

**Limit:** In this case the truncation still returns before the clearing commits. If the daemon dies in between, the bit stays. If the request is delayed, it can follow another mount's `chmod`. Both are read from the code, and were not reproduced.

**Cost:** None measured.

**Tests:** `late_set_id_clearing_removes_bit.py`.
