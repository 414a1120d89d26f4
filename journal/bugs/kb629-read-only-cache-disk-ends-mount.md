# KB629: a new daemon on a read-only cache disk ends the mount

Found by an independent test, run by a model. ext4 had become read-only after an error, which the running daemon survives. A takeover or a crash then gave every job `ENOTCONN`.

The successor could not write its process ID to `watchdog.lock`, and failed after the old daemon had gone.

A takeover now tests that file first, and is refused. A daemon that follows another one only warns: the old record still says that the kernel's caches may be valid, which is the cautious value.
Its sessions are in the `ClientRecords` ([KB556](kb556-full-cache-disk-hides-sessions.md)). The cost is that no takeover finds that daemon, so the mount needs a remount for an upgrade.

`takeover_on_read_only_cache_disk_ends_mount.py` runs a takeover and then a crash.
