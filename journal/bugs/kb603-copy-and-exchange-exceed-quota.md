# KB603: `cp` and `RENAME_EXCHANGE` pass a quota

**Found by** an independent test, run by a model.

**Symptom.** `cp` put 200 MiB into a quota of 8 MiB. An exchange moved 20 MiB into an exhausted quota.

**Cause.** One byte of allowance admitted a whole `copy_file_range`. An exchange was checked in one direction. By the same mistake, a rename took no bytes from the allowance, so a series of them passed until the next renewal.

**Fix.** A copy ends with the segment in which the allowance ends, unless the source stores less than that. Both directions of an exchange are checked. A move deducts the cached size of its file, or else the whole allowance.

**Cost.** The operation after the move of a directory or an uncached file into a quota takes one query.

**Test.** `cp_exceeds_quota.py`, `exchange_moves_file_into_exhausted_quota.py`, `QuotaTest.SuccessiveMovesStopAtTheLimit`.
