# Dead holders

A conflicting write waited a whole lease, 10 s by default, for a holder that no longer ran. A paused holder cannot be told from a partitioned one
that still serves its cache, so the wait can end early only if the holder's machine says so, or if the holder has released its bits before.

## A dead daemon

After its last invalidation the watchdog forks `capfs-closer`, which sends the `CloseSession` requests of a restarted daemon, with the synced files of
[KB17](bugs/kb017-synced-mapping-needs-recovery.md). The roofline is the invalidation, one handshake and one log entry per shard, in parallel.
On a loaded machine, three overwrites with `fsync` ended 0.21 to 0.27 s after the holder's `SIGKILL`; before, 9.9 to 10.0 s.

- It holds `watchdog.lock` while it reads the file `sessions`. Otherwise it could read, and end, the sessions of the next daemon.
- It does not run after an aborted connection, whose cached attributes stay valid.
- `SIGALRM` ends it after 3 s. The lease or the next daemon then ends the sessions, as before. The same holds if the fork fails.

| Option | Result |
|---|---|
| Call the servers from the watchdog itself | The read gate and the next mount would wait for a server. Not built |
| Execute a subcommand | Needs the credentials' path, the synced files and the lock as arguments. Not built |

Tests that need a session to outlive its daemon hide the file `sessions`: `synced_mapping_needs_recovery.py`, and
`restarted_daemon_leaves_synced_mapping_incomplete.py`. `dead_holder_delays_writer.py` covers the closer.

## Idle files

`ReplacementPredictor` remembers the names whose `kCache` was revoked. Once the file of such a name has been closed and unused for 2 s, the client releases it.
A rename also revokes the directory's `kList`, so an idle directory loses that too.

After a release no revoke arrives, so the inode ID and data version at the next use show whether it helped. If they are unchanged, the name is forgotten.
A wrong prediction therefore costs one lookup, the file's kernel pages and the directory's listing, once. The disk cache keeps the bytes.

The first replacement of a name still waits for the lease, and so does one of an open or mapped file, or in a directory that the holder was using.
`IdleReleaseTest.*` covers overwrites and renames in the simulator.

## Not done

- The simulator's random workload has no closer. No Spin model changed, because both parts send existing messages at moments at which those were already allowed.
- The `kill` rows of `docs/failures.md` that have a dead client predate the closer. `capfs bench failover`, `storm` and `publish` were not run with it.
  With `kill` they now exercise a closed session, and only `stop` exercises an eviction.
- No whole CI run and no sanitizer build has had these changes. Most tests that kill a daemon have passed, but none with more than three mounts or a simulated network.
  Those that do not hide `sessions` no longer reach an eviction.
- The cost of idle releases was not measured on real mounts.
