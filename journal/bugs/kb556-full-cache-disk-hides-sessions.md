# KB556: a cache disk that was once full hides a session from the next daemon

Found by two independent tests, run by a model. The disk was full while the mount first used a shard. After a later crash, `syncfs` and a rename confirmed a lost write, and takeovers were refused with `ENOSPC` on an empty disk.

A failed write of the file `sessions` was never repeated, and that file was a successor's only knowledge of its predecessors.

| Option | Result |
|---|---|
| Ask every shard for losses | Not built. Each `syncfs` and directory rename would depend on all shards, and an unknown session would record its losses only after its lease |
| Keep the record in the `ClientRecords`, a part of the `RestartState` | Chosen. It needs no disk, and is written before the session's first use |
| Repeat the write each second | Chosen too, for a new mount with the same cache directory |
| On a full disk, overwrite the old file in place | Chosen too, for a disk that stays full. A kill during that write can damage the file, which then counts as absent |

`full_cache_disk_hides_losses_after_restart.py` and `full_cache_disk_refuses_takeovers_for_ever.py` show it. The first failed once with the fix, at a load average of 150 to 230 on 32 cores:
the restart took longer than the lease of 10 s, so the removed file and the write-once file were lost with an error, as documented. That run kept no log of which step was slow.
