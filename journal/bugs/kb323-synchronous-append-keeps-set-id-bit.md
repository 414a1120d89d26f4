# KB323: An `O_SYNC` append kept a set-user-ID bit that was set during its upload

**Found by:** an independent test of the fix of KB310, run by a model.

**How it showed:** During a slow upload of an unprivileged append, another mount ran `chmod u+s` and read the old content. The append then took effect, and the bit stayed.

**Cause:** The bits were cleared before the upload, but since the fix of KB310 the write takes effect after it. The prepared write to a mixed file had the same order.

**Fix:** After a preparation, the writer checks the mode again and clears the bits before it buffers the data, as it does for file capabilities.

**Cost:** One request, only if such a bit is set.

**Limit:** From the code, the second check keeps a set-group-ID bit without group execute permission, which grants no privilege.

**Test:** `synchronous_append_keeps_later_set_id_bit.py`.
