# KB117: a killed link, or the pin limit, makes a batched create end the session

**Found by:** An independent test of the metadata core, run by a model.

**Symptom:** A healthy mount lost all its buffered writes on a shard, with `a batched create was refused`.

**Cause:** A cancelled transaction's entry lock outlasts its reply, and the pin limit applied to a request that cannot be repeated.

**Fix:** A failed change ends batching in its directory. A batched create is exempt from the pin limit from format 5 on, and the client releases inodes above 7/8 of that limit on one shard. Batching is also [off by default](kb009-lost-batched-creates.md).

**Cost:** A mount caches at most 917,504 unused inodes of one shard.

**Tests:** `killed_link_ends_session.py` and `pin_limit_ends_session.py`, both now with `--batch-creates`; `CreateBatchTest.FailedChange*`, `BatchedCreateTest.IsAcceptedAtThePinLimit`.
