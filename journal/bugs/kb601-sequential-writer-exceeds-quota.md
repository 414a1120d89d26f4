# KB601: one sequential writer gets two to three times its quota

**Found by** an independent test, run by a model.

**Symptom.** Files of 64 MiB, written and closed one after another, filled a quota of 64 MiB with 128 MiB.

**Cause.** Each answer of the shard replaced the allowance. It lacked the closed files that were still being committed, and the batched creates of other directories.

**Fix.** `sum_uncommitted_usage()` is subtracted from each answer. That is an upper bound, since it includes overwrites. If it leaves nothing, the client commits those files and asks again, so only the shards' usage refuses.

Committing all files before every query was rejected: a client asks once for each inode after any quota of the cluster becomes exhausted.

**Cost.** Near the limit, an operation takes two queries and waits for the mount's writes under that quota. Each query visits the mount's written files.

**Test.** `sequential_writer_exceeds_quota.py`, `QuotaTest.ClosedFilesCountBeforeTheirCommit`.
