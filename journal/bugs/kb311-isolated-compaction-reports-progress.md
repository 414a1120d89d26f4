# KB311: An isolated writer whose flush needed a compaction blocked readers without a limit

**Found by:** an independent test of the write path, run by a model.

**How it showed:** A worker without a route to the data servers made 40 small overwrites of an uncached segment. Another worker's read and `unlink`
still waited after 60 s, in a healthy cluster.

**Cause:** The isolation monitor of KB141 ran only while an upload existed. This flush waited in the fetch that precedes its upload.

**Fix:** Once a compaction's fetch has been isolated for 25 s by the rule of KB141, the writer reports an unreadable source every 5 s during a revoke.
The waiting calls fail with `EIO`. The writer keeps its session and its buffered writes. A fetch contacts only one copyset, so after 3 s the monitor pings
every server that is up once a second.

**Cost:** Until the route returns or the writer is evicted, other clients can neither read nor remove the file. A link that is too saturated for pings
gives them `EIO` too.

**Failed attempt:** Evicting that writer, as for an upload, lost the writes of a healthy one in `SlowLinksCauseNoEviction`: at 10 KiB/s, the simulated
link queues the replies to pings behind the chunk.

**Remains:** From the code, a writer that reaches some data servers, but no member of the source's copyset, still blocks readers.

**Tests:** `isolated_compaction_blocks_readers.py`, `BlockedCompactionTest`. The latter also checks that slow links, slow disks, a partition and
a pause, crash or outage of all data servers evict nobody.

An independent test of the fix, run by a model, found that renames into another directory still wait, probably because `fail_waiters` skips cross-shard transactions (`isolated_compaction_fails_changes_cleanly.py`).
