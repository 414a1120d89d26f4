# KB328: flush succeeds, but skips a directory that renames hide from both passes (open)

**Found by** an independent test of the fix of KB295, run by a model.

**Symptom.** During each pass of `capfs flush`, a directory was renamed into one that the pass had already listed. The command exited with 0, and the
writer's death then lost the buffered writes of all its files.

**Cause**, from reading the code. No listed inode loses its path, so `TreeWalk` requests no third pass.

**Not fixed.** None was attempted. A further pass could follow each change of a listed directory's ctime, but such passes need not converge in a tree that is in use.

**Test.** `flush_skips_directory_hidden_twice.py`, an expected failure.
