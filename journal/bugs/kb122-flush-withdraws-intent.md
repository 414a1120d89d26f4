# KB122: a flush withdrew the intent of a waiting write

**Found by** an independent test of the client's data path, run by a model.

**Effect.** With commits of 10 ms and frequent flushes, 20 small writes did not finish in 30 s and 3,000 requests.

**Cause.** A write may use its intent only when no commit is unanswered. A flush saw an intent without dirty data and withdrew it first, so the write
asked again.

**Fix.** A flush keeps exactly the ranges of the waiting writes in its intent. During a revoke it does not, because those writes cannot proceed and
the revoke needs an empty intent.

**Cost.** None.

**Test.** `repeated_syncfs_starves_writes.py` and `short_write_back_delay_stalls_writes.py`.
