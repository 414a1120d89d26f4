# KB801: a writer on a slow uplink is evicted by its own uploads

**Open.** Found by an independent test, run by a model. With 32 data servers, 0.8 Mbit/s and a queue of 1,000 packets, the shard evicts a running writer within 13 s, and its `fsync` gives `EIO`: in 6 of 6 runs.
It is the remainder of KB332, whose calculated limit of 0.5 Mbit/s was too low by at least half.

**Cause.** 32 uploads start at once, each on its own connection. Their initial windows and slow start fill the link's queue before `QueueDelayLimiter` or `adapt_concurrency` has a sample.
A renewal can then wait for that queue twice, because the first timeout on its connection shrinks the congestion window to one packet.

| Option | Result |
|---|---|
| Admit no upload while a renewal is overdue | Not built: all 32 have started before the renewal is sent |
| Apply the rate limit to any connection with old unacknowledged bytes | Not built: a short outage would then throttle a fast link to 2 KiB/s |
| Six slots for each size class after an idle second, and 32 after the first fast upload | Built. No eviction in 4 of 4 runs: two as above, one at 0.6 Mbit/s and one with writes of 1 MiB |

The last is these additions to `ChunkUploader`:

```cpp
// In start_upload():
if (tasks_.get_task_count() == 0 && loop_.get_time() - last_progress_time_ > kStallTimeout) {
  small_chunk_slots_.set_capacity(kMinConcurrentUploads);
  large_chunk_slots_.set_capacity(kMinConcurrentUploads);
}
// In transfer_chunk(), after a success:
if (loop_.get_time() - start_time <= kSlowUploadDuration)
  small_chunk_slots_.set_capacity(kMaxConcurrentUploads);
```

It has not been adopted, for reasons that are read from the code:

- On a fast link, the seventh chunk of each burst waits for the first upload to end. That is on the path of a handoff, and was not measured.
- Slow data servers look like a slow link, and would keep small files at six uploads.
- The first large upload that ends, even a slow one, restores 31 slots. The script's link becomes fast before that matters.

The finder also saw an eviction with only 8 servers, after an earlier upload had grown the connections' windows. So a complete fix probably needs a limit on the unacknowledged bytes of all connections together.

**Test.** `uploads_to_many_servers_evict_slow_writer.py` is an expected failure.
