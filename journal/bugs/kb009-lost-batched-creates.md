# KB9: a lost batched create reads as absent, and its record can be erased

**Found by:** The project's own notes.

**Symptom:** After a worker's death, a file whose `close` had returned gave `ENOENT`. Any removal and create in its directory then deleted the marker.

**Cause:** The shard cannot know the names that a dead client had not sent. The client guessed from a removal that the job was being repeated.

**Fix:** No record can name the lost files without the round trip that batching removes; [recovery and retries](../recovery-and-retries.md) lists the attempts. So batching is off unless a mount has `--batch-creates`.
The guess is gone too: only the removal of the marker or of its directory, or `capfs recover`, ends the incomplete state.

**Cost:** Each create waits for the log. A design review by a model measured 307 instead of 1,137 creates per second in a new directory. With the option, `rm -f out/*; make` after a loss fails until the marker is removed.

**Tests:** `CreateBatchTest.ByDefault*`, `CreateBatchTest.OnlyRemovalOfTheMarker*`.
