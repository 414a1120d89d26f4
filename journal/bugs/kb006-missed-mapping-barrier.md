# KB6: a revoke completes without its mapping barrier

**Found by:** The project's own notes, from reading the code.

**Symptom:** With no free descriptor in the daemon, `capfs_fuse_missed_barriers_total` rose and the other mount's write returned. An old page was not seen.

**Cause:** The barrier gave up after six attempts.

**Fix:** It repeats while it can still succeed, like the closing of the read gate.

**Cost:** The revoke waits for a descriptor, and the lease can lapse meanwhile. A daemon without `CAP_DAC_READ_SEARCH` still gives up, because its mount point may be covered for good.

**Tests:** `revoke_skips_mapping_barrier.py`.
