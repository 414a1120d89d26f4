# KB295: flush succeeded, but skipped a directory that was renamed twice

**Found by** an independent test of the fix of KB288, run by a model.

**Symptom.** One rename hid a directory from the first pass of `capfs flush`, and another took its path during the second pass. The command exited with 0, and
the writer's death then lost the writes of all its files.

**Cause.** Only an inode of the first pass caused a further pass when it lost its path.

**Fix.** Every inode that loses its path does so, up to 10 passes. `recover --recursive` and `warm` share the walk.

**Cost.** Up to 10 listings of a tree in which files are created and removed all the time.

**Limits.** An inode that the first pass did not list never fails the command, because it may be a new temporary file. So it is missed if it loses its path in
each of the passes 2 to 10, or if a rename also hides it from the last pass.

**Test.** `RenamedTreeTest.WalkFollowsARenamedDirectoryThatTheFirstPassDidNotList`.
