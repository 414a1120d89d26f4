# KB183: a removed file that needed a compaction kept the servers full for 60 s

Found by an independent test of the fixes, run by a model. The space returned after 64 s instead of 3 s.

**Cause.** The retries of KB164 also covered a compacted chunk that was discarded on purpose.

**Fix.** They end at once for a file that nobody can reach.

**Cost.** None.

**Tests.** `removed_fragmented_file_frees_no_space.py`.
