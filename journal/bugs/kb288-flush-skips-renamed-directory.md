# KB288: flush succeeded, but skipped a renamed directory

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A directory below `PATH` was renamed during `capfs flush PATH`. The command exited with 0, and the writer's death then lost the writes of 7 of 8 files.

**Cause.** The walk used paths, and took `ENOENT` for a removal. `recover --recursive` and `warm` share it.

**Fix.** A second pass visits the inodes that the first has missed. Another follows each pass in which an inode of the first pass lost its path during its visit.
The command fails after 10 such losses of one inode, or if `PATH` itself was renamed. Files that are created and removed meanwhile cause no further pass.

**Cost.** A second listing, two `stat` calls for each file, and about 130 bytes of memory for each. A file that moves from an unlisted into a listed directory during
every pass is still missed. `warm` reads after the walk, and still skips a file that is renamed in between.

**Test.** `RenamedTreeTest`, `flush_skips_renamed_directory.py`.
