# KB167: the scrub verified the page cache instead of the disk

Found by an independent test of the fixes, run by a model. A slot that was damaged on the block device stayed unnoticed, and a
reboot lost the chunk.

**Cause.** The slot table stays cached because the scrub keeps reading it. Cached records had the same gap.

**Fix.** The scrub reads slots and records with `O_DIRECT` on every server, and stores a chunk again from the page cache if that
copy is intact.

**Cost.** Scrubbing a cached chunk now reads the disk.

**Tests.** `scrub_reads_cached_slot_table.py`.
