# KB165: the last member, whose disk failed writes, was never replaced

Found by an independent test of the fixes, run by a model. With one replica, a server whose disk served only reads could not be
drained. With three, its last copies stayed on that disk. The previous release copied them.

**Cause.** The fix of KB61 keeps such a server down, and a copyset without an active member was never replaced.

**Fix.** In such a copyset, a member that runs with a failing disk gets a spare, to which it sends its chunks. A sole member stays
a source for readers until it has sent all.

**Cost.** The copying starts after 30 s. The other members are replaced only after an hour, by the rule of KB59.

**Tests.** `server_with_failing_writes_cannot_be_drained.py`, `last_copy_on_failing_disk_is_not_copied.py`, and in `HealingTest`:
`MembersThatAllTakeNoWritesSendTheirChunksToASpare`, `LastMemberThatTakesNoWritesSendsItsChunksToASpare`.

**Failed attempt.** The first version required every member to be running, and so missed the case with two dead ones.

**Still open:** with two dead members the data gets only one healthy copy until the abandonment after an hour, because of the fix of KB59. `last_copy_on_failing_disk_stays_single.py` requires full replication, as 0.3.0 gave it, and is an expected failure.
