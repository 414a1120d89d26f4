# KB605: the write that crosses a quota is short

**Found by** an independent test, run by a model.

**Symptom.** One append of 8 MiB to a quota of 4 MiB returned 5 MiB, and left a partial record.

**Cause.** The kernel splits a call into requests of 1 MiB, and each was admitted alone.

**Fix.** After a refusal, the mount tests whether the request continues a call, and then repeats it without the check. The kernel updates the file's size and the descriptor's position only after the last request. So an offset above the size proves it for a growing write, and one above the call's offset in `/proc` for an overwrite.

Admitting each request that starts where the same thread's previous one has ended was rejected: `dd bs=1M` would have no limit.

**Cost.** Each further request of that call takes a query, and counts in `capfs_client_quota_refusals_total`.

**Left.** Without proof the call is still short: an overwrite from asynchronous I/O or from a hidden process, and an append during which the daemon raises the kernel's size.
That is KB786; `asynchronous_overwrite_across_quota_is_short.py` shows the first case, and the others are from the code.

**Test.** `write_across_quota_is_short.py`.
