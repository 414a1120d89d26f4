# KB830: a removed log of two mounts counts after all closes

**Found by** an independent test, run by a model. The fix of [KB602](kb602-removed-open-file-escapes-quota.md) caused it.

**Symptom.** Under a retention, an empty directory gave `EDQUOT` after both writers had closed its removed log.

**Cause.** The count lasted while any session had `kOpenWriter`. A client releases that bit lazily, unless it knows that the file counts.

**Fix.** The count ends when any writer closes the file, unless another session has `kWrite`. The next write resumes it, so the file cannot grow uncounted.

A release at every close was rejected: it costs a log entry for each writable descriptor under a quota.

**Cost.** A removed file that a second writer keeps open without a write may count nothing.

**Test.** `removed_log_of_two_mounts_keeps_counting.py`, which failed in 4 of 6 runs without the fix.
