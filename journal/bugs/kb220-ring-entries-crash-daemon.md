# KB220: io_uring entries of many sizes crash the daemon

**Found by:** An independent test of [the second fix of KB1](kb001-io-uring-position.md), run by a model. No release has this bug.

**Symptom:** A job wrote records of over 1,024 sizes to a registered local file at the offset -1, and read a capfs file with the same ring. The daemon crashed, and lost other jobs' buffered writes.

**Cause:** The limit on a handle's recorded entries removed only those with explicit offsets, and assumed that one exists. That held while entries with the offset -1 had no size, and so were at most four.

**Fix:** At the limit, those entries lose their sizes again.

**Cost:** They then match each transfer at the position, which is refused.

**Tests:** `ring_entries_of_many_sizes_crash_daemon.py`.
