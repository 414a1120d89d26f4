# KB606: quotas in the trash use up the limit of 1,024

**Found by** an independent test, run by a model.

**Symptom.** With a quota for each job and `capfs remove`, the 1,025th `quota set` failed. The metrics and alerts of those quotas stayed too.

**Cause.** The totals kept the limits while `link_count() > 0`, which includes the trash. A quota deeper in a removed tree could not know of the removal.

**Fix.** The scan passes `kRemovedTreeId` down, and a directory with it reports no limits. A restore brings them back, and may exceed 1,024.

Walking the ancestors of each quota at the limit was rejected: the reports would grow with the trash, and each `set` would walk all of it.

**Cost.** A removed tree is scanned even if no quota is above it, since one may be inside. That rewrites each inode once, in the background, and again after a restore. The cost was not measured. A pending retention ends only while no shard has a scan, so continuous removals of large trees prolong it. A tree that 0.5.0 has removed keeps its limits until the purge.

**Test.** `removed_directories_exhaust_quota_limit.py`, `QuotaTest.QuotasInRemovedTreeReturnWithIt`.
