# KB103: retries against one full server filled all the others

Found by an independent test of the data servers, run by a model. 4 MiB of buffered writes occupied 956 MiB on each of two
servers, and `ENOSPC` never ended.

**Cause.** Each retry took a new chunk ID, the members with room stored it, and the upload's hold on the watermark kept all those
IDs committable.

**Fix.** A primary sends a chunk first to a member that is full, silent or has just refused one, so that a refused write stores
nothing elsewhere. The client holds single sequences instead of the watermark, and releases those of failed attempts; see KB104.

**Cost.** A write to such a member takes two syncs in sequence.

**Tests.** `refused_writes_fill_other_servers.py`, `removed_space_is_refilled_by_retries.py`,
`FullDiskTest.RefusedWritesStoreNothingOnTheOtherMembers`.
