# KB134: a read-only or full cache disk prevented the mount

**Found by** an independent test of the client's data path, run by a model.

**Effect.** `capfs mount` exited with an error about `watchdog.lock`, although the manual promises a cache in memory.

**Cause.** The lock and its record are written before the cache's own fallback can apply.

**Fix.** The lock is written once before the mount. If that or the creation of the directory fails with an I/O error, `EROFS` or `ENOSPC`, the daemon uses a directory in
`/run/capfs` that is named after the path, with no disk cache and no spill. A wrong path or a missing permission is still an error.

Ignoring the failed write would be wrong. A successor ends its predecessor's sessions at once, and only the record tells it that the kernel may still have pages. The other
directory has its own instance ID and its own record.

**Cost.** On that path, the sessions of a killed predecessor last until their lease ends.

**Test.** `unwritable_cache_disk_prevents_mount.py`, also with `CACHE_FAULT=full`.
