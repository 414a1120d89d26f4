# KB104: a removal freed nothing while the worker had another buffered file

Found by independent tests of the data servers and of the client, run by models. The data servers stayed full after the removal of
the file that had filled them.

**Cause.** One uploaded chunk that could not be committed held the session's watermark, which protected every later chunk, also
those of removed files.

**Fix.** With each renewal, the client names the sequences above the watermark that it will never commit. The shard records them,
refuses their commit, and calls them garbage once no map has them. The simulator now checks at every commit that no chunk in it
was garbage.

**Cost.** A new field in the saved session. Such chunks are collected up to one renewal interval later than others. A shard keeps
65,536 ranges for each session, and leaves further ones to the watermark.

**Tests.** `removal_frees_no_space.py`, `removal_frees_no_space_behind_buffered_file.py`,
`FullServersTest.RemovalFreesSpaceWhileAnOlderChunkIsUncommitted`,
`ContentTest.ReleasedChunkAboveTheWatermarkIsGarbageAndUncommittable`, and the mutation `release-uncommitted-chunk`.
