# KB388: `st_blocks` stays too high after a paced truncation

**Found by** an independent test of the fix of KB333, run by a model.

**Symptom.** 30 s after the truncation of a sparse file with 2,000 segments to 50, two mounts reported 53,056 and 31,168 blocks instead of 1,600.

**Cause.** `erase_detached_segments` lowers `allocated_bytes` without a revoke, so holders keep their cached attributes.

| Option | Result |
|---|---|
| Revoke the attributes when the last detached range is erased | It adds a revoke that no request waits for, also of a writer. Not built |
| **`Attributes.has_detached_segments`** makes each `stat` ask the shard | Chosen. It costs a round trip, and only until the erasure ends |

**Test.** `truncation_leaves_old_block_count.py`.
