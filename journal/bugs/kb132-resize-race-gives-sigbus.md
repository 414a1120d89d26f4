# KB132: a store inside a file gets `SIGBUS` while others resize it

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** With `ftruncate` calls on two mounts, a store below every size that the file had got `SIGBUS`.

**Cause:** A page read waits until the kernel has the file's size, and fails after a second. That update can wait for a local truncation, which waits for the read's locked page. The tester inferred this cycle from the log.

**Fix:** After such a failure, a read that lies below both sizes is answered without the update. Its reply is neither short nor padded, and the checks for late zeroing still apply.

**Cost:** None. The fault still waits for that second, and a page at or above one of the sizes still fails.

**Tests:** `resize_race_gives_sigbus.py`. A correct run takes about 135 s, so its overall timeout is now the sum of its rounds' timeouts instead of 180 s.
