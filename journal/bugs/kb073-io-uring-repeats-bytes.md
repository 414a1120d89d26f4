# KB73: an io_uring read past the end of a file repeats bytes

**Found by:** Three independent tests, run by models.

**Symptom:** A read of more than 1 MiB returned the file's content several times. A plain read was sometimes taken for such a repetition, and was short or failed.

**Cause:** After a short non-blocking attempt, io_uring reads the rest at the unchanged offset. `RepeatedReadDetector` predicted that request, which looks like any new read.

**Fix:** The detector is gone. The daemon answers io_uring's probe with "not ready", and the blocking worker that takes over never repeats a transfer.

**Cost:** See [KB1](kb001-io-uring-position.md).

**Tests:** `io_uring_read_repeats_bytes.py`, `valid_read_mistaken_for_repetition.py`.
