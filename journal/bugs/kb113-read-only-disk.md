# KB113: a data server on a read-only file system served no chunk

Found by an independent test of the data servers, run by a model. With the last copy on such a disk, the file gave `EIO`.

**Cause.** Reads opened the segment with `O_RDWR`, and the error counted as damage. A start could load no segment.

**Fix.** Reads use `OpenMode::kReadOnly`. The slots of a segment whose recovery fails serve clients' reads, but count as no
replica, because their records may not be durable.

**Cost.** None.

**Tests.** `read_only_disk_serves_no_chunk.py`, `ChunkStoreTest.SegmentThatCannotBeRecoveredServesReads`.

**What remains.** A server that starts on such a disk repairs no other member until the disk is writable again.
