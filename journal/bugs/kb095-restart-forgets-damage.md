# KB95: a restart forgot damaged chunks

Found by an independent test of the data servers, run by a model. After all members restarted, `status` and `fsck` exited with 0
while a file gave `EIO`.

**Cause.** The set of damaged keys was only in memory.

**Fix.** The store writes the set to the file `damaged` after each change, and loads it at start-up. A flag in the slot was
rejected: it needs a new segment format, and a write to the damaged segment.

**Cost.** A new file in the state directory. Damage that was found within 500 ms of a crash, or on a disk that takes no writes, is
found again only by a read or the scrub.

**Tests.** `restart_forgets_damaged_chunks.py`, `ScrubTest.KnownDamageSurvivesARestart`.
