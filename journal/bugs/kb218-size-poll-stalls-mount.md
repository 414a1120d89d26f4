# KB218: the poll of idle readers' sizes stalls the mount

**Found by:** An independent test of [the fix of KB83](kb083-kernel-uses-old-size.md), run by a model. No release has this bug.

**Symptom:** After appends to 600 files that an idle process had mapped, the daemon used 40 to 106 s of CPU time, and another job's read waited for 9 s.

**Cause:** Each file's poll started a reader barrier at the same time, and each barrier scans the machine's threads.

**Fix:** The polls update one file at a time, and pause for as long as that took.

**Cost:** With many changed files, a follower waits for about half a second per file beyond the 5 s. An update that waits for a shard delays the others.

**Tests:** `idle_readers_start_many_barriers.py`.
