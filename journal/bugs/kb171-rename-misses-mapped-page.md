# KB171: a rename published a mapped page that was written back during its flush

Found by the simulator. Seed 43 of `capfs_simulate` reported "published with buffered writes".

**Cause.** The rename flushed the buffered writes, and then looked for mapped ranges. A page that left the mapping in between was
in neither set.

**Fix.** It lists the mapped files before the flush, and gives up their write bits afterwards, which commits everything.

**Cost.** None.

**Tests.** Seed 43 with one shard fails without the change. It depends on the simulated schedule, so other changes may move it.
