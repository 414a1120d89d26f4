# KB690: one encoding fault made synced data unreadable

**Found by** a review of the project's records, run by a model.

**Symptom.** With an LZ4 encoder that changes one bit, `fsync` succeeded and every reader got `EIO`. The same happened with that fault on one data server, which encodes the chunks that it builds from recipes.

**Cause.** [To save CPU time](../cycles-per-byte.md), the primary checked only a CRC32C, which is computed after the encoding. For a recipe it checked the digest before its own encoding.

**Fix.** The primary decodes the payload that it is about to store and checks the digest, whatever produced that payload. There is no option to skip it.
The check alone would have blocked `fsync` for good, because the writer repeated the same payload. So a refused writer checks the payload itself. If that is intact, it tries another primary.
Otherwise it sends the plain bytes, and if those are damaged too, the write is lost and `fsync` fails.

**Options.** A check on the writer costs the same cycles on the machine that limits the handoff, and misses the servers' encoding. A check on all three members triples the cost, and the CRC32C already ties their bytes to the primary's.

**Cost.** `dd conv=fsync` of a tar file of 400 MB, three alternating runs at a load average of 113 to 151 on 32 cores:

| | Three servers, CPU-s/GB, before | After | Seconds, before | After |
|---|--:|--:|--:|--:|
| LZ4 | 5.12, 4.83, 5.00 | 5.67, 5.20, 5.65 | 1.7, 1.4, 1.5 | 1.9, 1.6, 1.5 |
| Zstandard | 4.05, 4.10, 3.95 | 5.60, 5.57, 5.52 | 1.8, 1.6, 1.6 | 2.2, 1.9, 2.3 |

**Tests.** `encoding_fault_loses_synced_file.py`, also with `CASE=server`. `ChunkIoTest.ServerRefusesAWrongEncodingThatMatchesItsChecksum` replaces `ServerDoesNotDecodeAPayloadThatMatchesItsChecksum`, which asserted the bug.
