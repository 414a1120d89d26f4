# KB321: changes of a file's names take seconds beside appends on two mounts

**Found by:** An independent test of changes of owner, run by a model.

**Symptom:** Two mounts append to one file, and also link, rename and unlink it. Those three calls take up to 11 s together, and an append up to 3 s. No call failed, and no append was lost.
Without the changes of names, no call takes more than 0.1 s. It needs no `chown`, and is older than the announcement of [KB87](kb087-former-owner.md).

**Cause:** Unknown. The delays are multiples of 1 s, which suggests a timeout.

**Fix:** None was attempted: it was found too late to test one.

**Tests:** `link_beside_shared_appends_stalls.py`, an expected failure.
