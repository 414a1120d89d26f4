# KB164: a compaction that briefly could not read a chunk discarded the buffered write

Found by an independent test, run by a model. It was a lead from reading the code. In the simulator, 3 s of read errors on all
data servers made `fsync` fail and left 1 MiB of the file incomplete.

**Cause.** `Flusher::build_extents` reported the segment as lost after the first failed read.

**Fix.** It retries for 60 s. The first fix then discarded the write. Now the flush fails with `EIO` and the write stays buffered, as on full
servers, unless the file is removed and closed.

**Cost.** If the chunk is really lost, `fsync` and other clients' calls on the file fail until the writer truncates or removes it, or is evicted.
Unmounting waits.

**Tests.** `DataFaultTest.CompactionOutlastsTransientReadErrors`, `UnreadableSegmentTest`.
