# KB579: a stalled cache disk got a writer with spilled chunks evicted

**Found by** an independent test, run by a model.

**Symptom.** The cache disk stalled for 30 s while it held spilled chunks and another mount waited for the file. The writer was evicted after 19 s, and lost 117 MB.

**Cause.** The read of a spilled chunk was no transfer, so the uploader called itself stalled and the flush reported no progress. These reads also held every upload slot.

**Fix.** A pending read of a spilled chunk counts as progress, like an outage of the data servers: the disk has the only copy, so an eviction gains nothing but an error.
A read that takes 100 ms releases its upload slot, and no further one starts until it has ended and has a slot again.

**Options.** Reading before the slot is taken, with its own limit, was rejected on paper. A restored chunk would then queue behind every unspilled chunk of other files,
so a flush would get about a quarter of the link while another file is being written. With the 100 ms, a healthy disk keeps the order of arrival.

**Cost.** If the disk never resumes, other clients wait for that file until the writer is stopped or evicted by an operator.

**Tests.** `stalled_cache_disk_evicts_spilling_writer.py` and `FileDataTest.StalledSpillEvictsNoWriterAndDelaysNoOtherFile`.
