# KB395: an execution fails a writer that came first (open)

**Found by** an independent test, run by a model.

**Symptom.** One mount has a program open for writing, and another executes it. The `execve` succeeds, and the writer gets `ETXTBSY` or `SIGBUS`. It is a regression of the fix of KB348.

**Cause**, from reading the code: an execution ignores the writable handles of other sessions.

**Not fixed.** None was attempted. The writer could report its handle in its answer to the revoke, which would fail the execution.

**Test.** `execution_fails_earlier_writer.py`, an expected failure.
