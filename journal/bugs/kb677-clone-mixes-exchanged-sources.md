# KB677: a clone mixed two files while an ancestor was exchanged

**Found by** an independent test, run by a model. The clone had one file's content and the other's mode, so 0600 became 0644.

**Cause.** Each step resolved the whole path again, and the final comparison covers only the source and what is below it.

**Fix.** The command enters the source's parent once, and uses relative paths. A rename at or below the source changes a change time, which the comparison finds. Comparing the ancestors too would fail in every busy tree.

**Test.** `clone_mixes_exchanged_sources.py`.

The same change gives a failed clone's directories back their write permission before it removes them, which fixes the first half of KB639: `failed_clone_leaves_read_only_tree.py`.
