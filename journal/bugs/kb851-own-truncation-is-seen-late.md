# KB851: a mount returns the old size during its own truncation

**Open. Found by** an independent test, run by a model, of KB823's fix. It occurs in about 0.2% of the pairs of calls, also before that fix.

**Cause.** `set_attributes` makes `GETATTR` wait only for changes of other fields than the size.

**Fix to try.** Cover the truncation too. That was not built; it must not deadlock with the invalidations that a truncation waits for.

**Test.** `own_truncation_is_seen_late.py`, an expected failure.
