# KB90: file leases block the daemon

**Found by:** Two independent tests, run by models.

**Symptom:** One user's write leases got the mount evicted. A holder also got `SIGIO` from its own page fault.

**Cause:** The daemon opens files of its own mount. That breaks a write lease, and waited 45 s for the holder.

**Fix:** It opens with `O_NONBLOCK`. After 0.1 s it removes the lease through a copy of the holder's descriptor. One pass over `/proc/locks` missed 3 of 40 leases, so it makes up to 20.

**Cost:** A holder has 0.1 s instead of 45 s to react to such a break.

**Tests:** `file_leases_evict_mount.py`.

**Still open:** the signal; `lease_holder_gets_sigio.py` shows it. `F_SETLEASE` sends no request, and each open breaks the lease. Only a descriptor that the daemon holds for every open file would make the kernel refuse leases; that was not built.
A holder that has no descriptor in the process that took the lease still blocks the daemon.
