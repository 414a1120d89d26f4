# KB165: the last member, whose disk failed writes, was never replaced

Found by an independent test of the fixes, run by a model. With one replica, a server whose disk served only reads could not be
drained. The previous release drained it.

**Cause.** The fix of KB61 keeps such a server down, and a copyset without an active member was never replaced.

**Fix.** If every member runs with a failing disk, one gets a spare, to which they send their chunks. A sole member stays a source
for readers until it has sent all.

**Cost.** The copying starts after 30 s. With several such members, the others are replaced only after an hour.

**Tests.** `server_with_failing_writes_cannot_be_drained.py`, `HealingTest.MembersThatAllTakeNoWritesSendTheirChunksToASpare`.
