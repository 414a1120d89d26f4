# KB333: the removal of large files blocked their shard

**Symptom.** `expire` of 110 files of 4,000 chunks stopped a shard for 6 to 10 s, with elections and lapsed leases (`benchmarks/removal_stall.py`).

**Cause.** One step erased all segments and chunk keys of a file, at 30 µs for each segment, and the proposal queue priced a step by its bytes.

## Options

| Option | Result |
|---|---|
| Keep the inode as an orphan and erase it in steps | Covers no truncation and no hole. Not built |
| Delay a truncating commit until its steps are done | Commits never wait: later commits and the acknowledgement of a revoke follow in the same stream. Not built |
| Truncate in several steps from the end | A failure leaves a size that nobody set. Not built |
| A generation in each segment record | A backup's scan would pass any number of dead records in one page. Not built |
| **Detached ranges**: one record hides a range of segments at once | Chosen. It serves removal, truncation and holes alike, and a scan skips a range with one seek |

## Design

- The leader writes a `work_limit` into each command. Old commands have none, so they replay unchanged.
- Only one command in flight has the full limit, about 340 segments. With it in each, 256 concurrent removals would still apply for seconds without a pause.
- `SegmentEraser` proposes one `EraseSegments` step at a time, and pauses for as long as the last one took.
- The end of a session drops holders within the budget, and is repeated. The session stays in the table, so its remaining holders block other sessions as before.

## Audit of the other commands

| Work | Bound |
|---|---|
| Counting live chunks at a watermark | Was unbounded. Now 32,768 for each request; larger ranges are announced uncounted |
| A release | Constant for each item, and the queue now prices the orphans among them |
| A commit, a page of a restore | The request's 1 MiB |
| Locks, scopes and waiters of an ending session | 16,384, 16,384 and 1,024, in memory |
| Revokes and waiters of one inode | The number of sessions and their waiting requests. Not paced |
| Merging detached ranges | One range for each scattered write or hole since the file's last unfinished erasure. Not paced |

## Result

One run of the benchmark on 3 cores of a loaded machine: longest create 0.05 s, median 2.5 ms, no election and no lapse.

## Cost

While any range is detached, each access to a segment reads one more record. After a large truncation or hole in a sparse file, `st_blocks` can be too high
until the steps have finished and the mount has fetched the attributes again. For a dense file, and after a truncation to 0, it is exact at once.

## Tests

`PacedWorkTest.*` count the records that each command accesses. Two of five simulator seeds use a limit of 1.
