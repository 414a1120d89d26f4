# KB306: a failed `utimensat` discards the modification time of a buffered write

**Found by:** Independent tests of the core and of the client, both run by a model.

**Symptom:** A file had a buffered write, and a `touch` of it was killed during a metadata outage. After `fsync` it had the new bytes and its old modification time, so `rsync -a` skipped it.
A request that the shard refused had the same effect.

**Cause:** The client marked the write's time as sent before the request, so that a later flush would not overwrite the requested time. After a failure, the shard had neither.

**Fix:** The client sends the write's time in a commit ahead of the request. Restoring the mark after a failure would not do, because a flush may have ended meanwhile.
A truncation and a hole punch set the same mark, but their commit has a later time and fails only with the session.

**Cost:** One more log entry, without a further round trip, for a `utimensat` that follows a buffered write and is not buffered itself.

**Tests:** `failed_utimens_discards_write_time.py`, `BufferedAttributesTest.RefusedChangeKeepsModificationTimeOfBufferedWrite`.
