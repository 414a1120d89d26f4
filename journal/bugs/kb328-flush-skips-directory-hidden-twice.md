# KB328: flush succeeded, but skipped a directory that renames hid from both passes

**Found by** an independent test of the fix of KB295, run by a model.

**Symptom.** During each pass of `capfs flush`, a directory was renamed into one that the pass had already listed. The command exited with 0, and the
writer's death then lost the buffered writes of all its files.

**Cause.** No listed inode lost its path, so `TreeWalk` requested no third pass.

**Fix.** The walk records each directory's ctime before it lists it, and compares them all after the pass. If none has changed, the listings were all
valid at the end of the pass, so nothing was hidden. This replaces the counts of lost paths of KB288 and KB295, and a quiet tree takes one pass instead of two.

**Options for a tree that is never quiet.**

| Option | Verdict |
|---|---|
| Succeed after 10 passes | Leaves the bug, with a smaller probability. `warm` does this, because a missed file costs it nothing |
| Count only renames, not creates and removals | No attribute of a directory tells them apart |
| Fail after 10 passes (chosen) | Exact. Every file that was found is still committed |

**Tests.** `flush_skips_directory_hidden_twice.py` and `RenamedTreeTest.*`.
