# KB196: A contended rename failed with `ESTALE`

**Found by:** `MixedStressTest` under AddressSanitizer, which slows the daemons.

**How it showed:** One rename among four mounts failed with `ESTALE`.

**Cause:** The fix of KB80 refuses a lookup so that the kernel repeats the call, but the kernel does that only once.

**Fix:** Before each refusal, the daemon attaches to the caller, and restarts the call if it ends with `ESTALE`, as it does for a truncation.

**Failed attempt:** The first fix attached only before a second refusal on record. The record can end early, and another `ESTALE` can use the kernel's
repetition. The two stress tests still failed in 7 of 12 runs.

**Cost:** Such a caller is traced for a moment. One that has a debugger still gets the error.

**Test:** `MixedStressTest.ContendedOperationsFailOnlyAsOnLocalFileSystem`, `NamespaceStressTest.ConcurrentChangesFailOnlyAsOnLocalFileSystem`,
and `contended_exchange_gets_estale.py`.

A later test, run by a model, found that the renames of 32-bit programs were not recognized, and so not restarted (`contended_32_bit_exchange_gets_estale.py`). A rename through io_uring still cannot be restarted.

`NamespaceStressTest` still failed for the rename of a directory, in 3 of 8 runs of 50,000 operations, one of them before the fix of KB80's directory case. We inferred that a refusal by `RemovalGuard` met another `ESTALE`.
Those refusals now schedule the restart too, and 6 of 6 such runs passed.
