# KB335: no other mount could remove the file that filled the servers

**Cause.** A removal revokes the writer's bits, and the writer cannot flush without space. `usage` showed nothing, because a flush committed all segments or none.

**Fix.**
- The writer suspends `kName` and sets `permits_removal` in its `NoSpaceReport`. The shard then runs a waiting request that lowers the link count, although the revoke is outstanding.
  The writer discards its data only if nobody has the file open. A rename of the file still fails, because it promises that the source is saved.
- The flush of a closed file commits its durable segments, so `usage` counts them.
- The retry delay of a refused chunk doubles from 0.1 to 1 s.
- A transaction's lock lists the files that it unlinks. If one waits, the writer suspends all its bits, the shard widens the revoke to them, and the lock is granted.
- A truncation that has failed with `ENOSPC` asks again with its size, and the writer's next commit executes it for both. A writable open takes the size from an attribute query instead of failing.
- Before a report, the writer commits its modification time, so that `expire` does not take the file for an old one.
- While a server is full, `status` asks the holders of write intents for their files.

| Rejected option | Reason |
|---|---|
| The writer truncates on request, and the caller then gets the bits | If the remaining bytes still lack space, the caller gets `ENOSPC` for a truncation that has taken effect |
| Every truncation sends its size with the first request | The end of the caller's session would leave each waiting truncation with an unknown outcome |
| A report always suspends all bits | A failed reader would block the writer's own reads |

**Cost.** A removal takes up to 5 s, or 10 s behind another request. A truncation takes up to 10 s, and its open another 5 s. The first upload after space returns is up to 1 s later.
A writer that has suspended all its bits cannot read the file until its flush ends.

**Wrong guess.** The writer answered `stat` from its cache while it waited, and showed the old link count for up to 5 s after a transaction. It now asks the shard.

**Limits.** A truncation of a file with a set-ID bit still fails with `ENOSPC`, because the caller could not clear the bit. The effects on `usage`, on `expire` and on the retry rate have no test of their own.

**Tests.** `other_mount_cannot_remove_file_that_filled_servers.py`, `other_mount_cannot_truncate_file_that_filled_servers.py`, `FullServersTest.*OtherClient*`, `ShardedFullServersTest`.
Only 2 of 1,800 ordinary simulator seeds served a truncation, so seeds above 800,000 keep the servers full for 20 s. Of those, 2,700 passed, a fifth served one, and 4 of 25 detect `keep-truncated-writes`. There is no Spin model.
