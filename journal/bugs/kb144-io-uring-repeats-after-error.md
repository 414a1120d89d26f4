# KB144: an io_uring read whose later part fails repeats its first bytes

**Found by:** An independent test with recorded histories, run by a model.

**Symptom:** A read of 2 MiB with a damaged second chunk returned 2 MiB, the first one twice.

**Cause:** That of [KB73](kb073-io-uring-repeats-bytes.md), with an error instead of the end of the file.

**Fix:** The same.

**Cost:** None beyond that.

**Tests:** `io_uring_read_repeats_bytes_after_error.py`.
