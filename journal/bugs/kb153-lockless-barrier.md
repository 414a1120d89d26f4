# KB153: On Linux 6.19 to 7.1, a replaced name kept its old file

**Found by:** an independent test of the kernel interface, run by a model. It used a mock of those kernels' behaviour, not such a kernel.

**How it showed:** After another mount's rename over `b` had returned, this mount read the old `b`, whose dentry had a timeout of 60 s.

**Cause:** The daemon waits for a directory's lock by invalidating the name `/`. Those kernels return before they take the lock if the name has no
dentry, so a slow local rename could move a dentry with its timeout.

**Fix:** At the mount, the daemon looks up a random name in the root, and sends the invalidation while that lookup holds the lock. Unless the
invalidation blocks, it makes no walks, so the kernel caches no entries, as without `CAP_DAC_READ_SEARCH`.

**Remains:** on those kernels the daemon then does not follow other clients' moves of directories either, and the barrier after an `unlink` is
ineffective. That widens KB10.

**Rejected:** A test of the kernel's version misses backports in both directions. Taking the lock with `mkdirat` or `fsync` needs the directory to be
opened by its handle, which expires its own entry, and could be tested on no affected kernel.

**Cost:** About 10 ms of the event loop at each mount. On those kernels, one LOOKUP for each component of each path.

**Test:** `lockless_barrier_keeps_removed_name.py`, with the mock.
