# KB17: a synced file needed `recover` after its daemon's death

**Found by** `capfs check`; see [the dependency review](../dependency-review.md).

**Symptom.** A daemon died while a file had cached pages beside an `O_RDWR` descriptor. The file gave `EIO`, although everything was synced or nothing was changed.

**Cause.** A store sends no request, so each such page has a write intent, which the end of the session makes incomplete. After a power loss that is the only correct answer. A surviving watchdog knows more, because its invalidation brings it every dirty page.

## Design

1. The client marks a mapped file in shared memory while it has no change since its last `fsync`. Each change removes the mark before it is acknowledged.
2. After the daemon's exit, the watchdog writes the marked files for which it has never received a page WRITE or a truncation to `watchdog.lock`. It writes none after an abort, which discards dirty pages without a request.
3. The next daemon names them when it closes the previous session, and the shard drops their intents.
4. If the session was evicted first, the daemon sends a Recover for that session. It has an effect only if `lost_session_id` shows that no other loss is involved.

## Options

| Option | Result |
|---|---|
| Remove the pages at each `fsync` | One later load brought the error back, and `msync` with a scan of 16 MiB took 29 ms instead of 2.8 ms. More invalidations would also expose [KB45](kb045-read-into-mapping.md) |
| The watchdog tells the shard | Built later, in a child process; see [dead holders](../dead-holders.md) |
| Only step 4 | A reader that waits during an immediate restart would get `EIO` once. Not built |
| An unconditional Recover | Hides an earlier or later loss of another client. Not built |
| Mark each file whose changes are committed | A linker's output with a size and half of its pages would become readable. Not built |
| Save the dirty pages for the next daemon | Helps only before the eviction, and a job's stores were not promised. Not built |

## What remains

If the watchdog reaches no leader, the file gives `EIO` from the eviction until the restart. After a reboot it does so until `capfs recover`: `synced_mapping_needs_recovery.py` stays an expected failure. So does a file with a dirty page, such as SQLite's `-shm` file.

## Tests

`SyncedFileTest.*` in the simulated cluster, and `restarted_daemon_leaves_synced_mapping_incomplete.py`. The random workload of the simulator does not pass marks to a restarted client.
