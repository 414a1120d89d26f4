# KB9: a lost batched create reads as absent, and its record can be erased

**Found by:** The project's own notes.

**Symptom:** After a worker's death, a file whose `close` had returned gave `ENOENT`. Any removal and create in its directory then deleted the marker.

**Cause:** The shard cannot know the names that a dead client had not sent. The client guessed from a removal that the job was being repeated.

**Fix:** No record can name the lost files without the round trip that batching removes; [recovery and retries](../recovery-and-retries.md) lists the attempts. So batching is off unless a mount has `--batch-creates`.
The guess is gone too: only the removal of the marker or of its directory, or `capfs recover`, ends the incomplete state.

**Cost:** Each create waits for the log. A design review by a model measured 307 instead of 1,137 creates per second in a new directory. With the option, `rm -f out/*; make` after a loss fails until the marker is removed.

**Tests:** `CreateBatchTest.ByDefault*`, `CreateBatchTest.OnlyRemovalOfTheMarker*`.

## A lost name gives EIO

With the option, a lost file still gave `ENOENT`, which is an older state. The shard already answered `kLostWrite` for each absent name of an incomplete directory, and the client turned that
into an absent name for the sake of `rm -f`. It now returns the error. No cache can hide it: such a directory gets neither `kList` nor a name filter, and the kernel caches no error.

Removing the option was the alternative. It would cost the 3.7 times faster creates, and the state is limited to new directories of a mount that has asked for it.

**Cost:** `rm -f` of an absent name and a search of an include path fail in that directory until the marker is removed. `rm -r` and `capfs recover --recursive` use only listed names.

**Tests:** `lost_batched_create_reads_as_absent.py` (20 of 40 names gave `ENOENT` before), `CreateBatchTest.NoCacheReportsALostCreateAsAbsent`.
