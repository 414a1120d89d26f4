# KB620: a starved reader of a local file blocks the reads of a growing file

**Found by** an independent test, run by a model. A `SCHED_IDLE` job without a descriptor of the mount delayed the read of an appended byte for over 40 s.

**Cause.** A descriptor can be closed during a read, so the reader barrier waits for each runnable thread whose stack is in a cached read, whatever the file system.

**Narrowed.** It no longer waits for such a thread if the stack has the read function of ext4, XFS, Btrfs or a block device, and no page fault. Only ext4 was tested.

**Open.** `sendfile` and page faults have no such frame, and a compiler can replace it by a tail call.

| Option | Assessment |
|---|---|
| Exempt any frame of another file system | A read-ahead of capfs has such frames while it reclaims memory |
| Give the thread a real-time policy until it has progressed | It would cover all cases, but a crash of the daemon would leave the job with that policy |
| Exempt a page fault if the process maps no such file | Left to try |

**Tests.** `unrelated_starved_reader_blocks_growth.py`, and `unrelated_starved_sendfile_blocks_growth.py`, an expected failure.
