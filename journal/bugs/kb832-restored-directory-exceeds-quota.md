# KB832: a restored directory has no limit

**Found by** an independent test, run by a model. The fix of [KB606](kb606-removed-directories-exhaust-quota-limit.md) caused it.

**Symptom.** A mount that had written into a removed directory could write far beyond its quota after the restore.

**Cause.** A quota in the trash reports no limits, and the client kept that as an unlimited allowance.

**Fix.** A quota without limits in a complete report allows 256 KiB and 16 files, after which the client asks again.

**Cost.** Writes below a quota in the trash take a query for each 256 KiB.

**Left.** A quota inside a restored tree applies only once the scan has reached it. A quota in the trash limits nothing.

**Test.** `restored_directory_exceeds_quota.py`.
