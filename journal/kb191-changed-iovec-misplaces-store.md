# KB191: an iovec array that changes during `readv` misplaces the daemon's store

**Found by:** An independent test of [the fix of KB45](kb045-read-into-mapping.md), run by a model. That fix causes it.

**Symptom:** Another thread pointed the array of a blocked `readv` at a shared mapping, which then got the read's bytes.

**Cause:** The kernel copies the array at the start of the call. The daemon can read only the caller's.

**Fix:** None. The kernel's copy is not visible. Refusing each vectored read into a mapping would prevent it, but would fail ordinary programs, such as those that call Python's `os.preadv`. Undoing the fix of KB45 would lose their data.

**Cost:** A program must leave the array unchanged until the call returns.

**Tests:** `changed_iovec_misplaces_read.py`, an expected failure.
