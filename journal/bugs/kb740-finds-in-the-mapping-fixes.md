# KB740, KB741, KB745: faults in the fixes of KB45 and KB711

**Found by** an independent test of those fixes, run by a model. KB741 was a regression, and 0.5.0 has the others. KB742 to KB744 are in [KB387's file](kb387-stores-after-close-stay-unsaved.md).

| ID | Effect | Cause | State | Test |
|---|---|---|---|---|
| KB741 | A job called `pwrite` from a mapping of the same file, and each read on another mount took 10 s instead of 0.12 s | The WRITE pins its source pages and waits for the revoke, which waited for that pin | **Fixed:** at most 0.36 s. The revoke stops waiting once any direct WRITE of the mount has waited for 0.1 s, which also covers a cycle through two files | `write_from_mapping_stalls_revoke.py` |
| KB740 | A local write during a device's transfer of 4 s into a mapping gives other mounts old bytes | That write removes the pinned pages, the idle check releases the mapped ranges, and the revoke marks nothing | **Open** | `local_write_during_device_read_leaves_old_bytes.py`, an expected failure |
| KB745 | A second kill within 200 ms of a restart gives `EIO` for a synced mapped file | The list of synced files exists only in `watchdog.lock`, which the successor overwrites before it has closed the old session | [**Fixed**](kb745-second-kill-fails-synced-mapping.md) | `second_kill_fails_synced_mapping.py` |

**Cost of KB741's fix.** While any write of the mount waits, [KB45's](kb045-read-into-mapping.md) old bytes are possible after a transfer of 0.1 s, as in 0.5.0.

**Left to try.** Exempt the pins of capfs WRITEs in the tracer, which removes that cost. KB740: keep the ranges while `PinTracer::has_removed_pages(node_id)` holds.
