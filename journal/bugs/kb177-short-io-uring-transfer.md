# KB177: a large io_uring transfer ends at the descriptor's position

**Found by:** An independent test of the mount's fixes, run by a model. No release has this bug.

**Symptom:** 4 MiB at the offset 0 returned 1 MiB if that was the position.

**Cause:** [The fix of KB1](kb001-io-uring-position.md) looked for an entry with the request's offset. The later requests of a transfer have none.

**Fix:** An explicit entry explains each offset in its range. A vectored entry's length is unknown, and counts as 4 GiB.

**Cost:** The offset -1 of an entry that is no longer visible is missed for more positions.

**Tests:** `large_io_uring_transfer_is_short.py`.
