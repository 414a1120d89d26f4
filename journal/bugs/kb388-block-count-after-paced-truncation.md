# KB388: `st_blocks` stays too high after a paced truncation (open)

**Found by** an independent test of the fix of KB333, run by a model.

**Symptom.** 30 s after the truncation of a sparse file with 2,000 segments to 50, two mounts reported 53,056 and 31,168 blocks instead of 1,600.

**Cause.** `erase_detached_segments` lowers `allocated_bytes` without a revoke, so holders keep their cached attributes.

**Option.** Revoke the attributes when an inode's last detached range is erased. That adds a revoke that no request waits for, also of a writer. Not built.

**Test.** `truncation_leaves_old_block_count.py`, an expected failure.
