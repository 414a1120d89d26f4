# KB560: a recovery left zeros inside a sequentially written file

**Found by** an independent test, run by a model. A writer of 128 MiB died during the flush that a reader had started. After `capfs recover`, the file had its full size and up to 80 MiB of zeros.

**Cause.** A flush commits its durable segments in any order, so that readers can stage them. The recovery accepted the committed version, and refused only a file without any data.
The same happened to a file that was sized by `ftruncate` and then written in part.

**Fix.** The shard knows which holes nobody has accepted. A commit that leaves a hole above the old size sets `unsynced_hole_offset`; a sync or the release of `kWrite` removes it.
While a flush is committed in part, `size_before_flush` bounds all synced bytes. The recovery looks for the first such hole in a lost range:

| The hole | Result |
|---|---|
| None | The committed version, as before. So a synced sparse image keeps its holes |
| At or above `size_before_flush` | The file ends there, in the same log entry that makes it complete |
| Any other | A refusal. `--accept-zeros` overrides it, because the only other remedy destroyed the synced bytes |

| Option | Result |
|---|---|
| Commit extending segments in order | One slow upload would delay the staging of all later ones, and presized files would keep the fault. Not built |
| Refuse every hole in a lost range | An intent is widened to the whole file, so no sparse image could be recovered. Not built |
| Truncate above a size that each `fsync` records | An `fsync` with nothing buffered sends nothing, and a missed record would destroy synced bytes, as in KB8. A missed record now costs only a refusal |

**Cost.** An `fsync` or `rename` of an open file that has grown by a hole takes one more round trip. Dense files pay nothing. Bytes after the gap, which a reader could see while the file was incomplete, are dropped.

**Tests.** The finder's `recover_leaves_zeros_inside_log.py` is a race, and passed 3 of 3 runs of 0.5.0 on the loaded test machine. `recover_leaves_gap_of_interrupted_flush.py` forces the order.
`RecoveryTest` has each row. `RecoveryTest.KeepsSavedHoles` accepted an unsynced extension, and now syncs it; `RandomStateTest` permits the new field to be old in a client without `kWrite`.
