# KB164: a compaction that briefly could not read a chunk discarded the buffered write

Found by an independent test, run by a model. It was a lead from reading the code. In the simulator, 3 s of read errors on all
data servers made `fsync` fail and left 1 MiB of the file incomplete.

**Cause.** `Flusher::build_extents` reported the segment as lost after the first failed read.

**Fix.** It retries for 60 s.

**Cost.** A flush into a segment whose chunk is really lost fails after 60 s instead of at once, and readers of that file wait as
long.

**Tests.** `DataFaultTest.CompactionOutlastsTransientReadErrors`.
