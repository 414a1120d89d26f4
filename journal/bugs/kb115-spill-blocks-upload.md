# KB115: a stalled cache disk blocked uploads

**Found by** an independent test of the client's data path, run by a model.

**Effect.** With a frozen cache disk, a flush never ended, and the first reader got the writer evicted with its whole image.

**Cause.** A chunk that had started to spill waited for the disk without a limit, although it was still in memory and upload slots were free.

**Fix.** A chunk waits for its upload slot while it spills, and cancels a spill that has not ended by then. At most 16 spills run at a time, which
bounds the memory of cancelled ones. A chunk that is already on the stalled disk has no other copy, and still waits for it.

**Cost.** Up to 16 MiB outside `--dirty-memory-size` while the disk is stalled.

**Test.** `stalled_cache_disk_blocks_uploads.py`.
