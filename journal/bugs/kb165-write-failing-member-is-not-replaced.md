# KB165: the last member, whose disk failed writes, was never replaced

Found by an independent test of the fixes, run by a model. With one replica, a server whose disk served only reads could not be
drained. With three, its last copies stayed on that disk. The previous release copied them.

**Cause.** The fix of KB61 keeps such a server down, and a copyset without an active member was never replaced.

**Fix.** In such a copyset, a member that runs with a failing disk gets a spare, to which it sends its chunks. A sole member stays
a source for readers until it has sent all.

**Cost.** The copying starts after 30 s. The other members are replaced once the spare is complete.

**Tests.** `server_with_failing_writes_cannot_be_drained.py`, `last_copy_on_failing_disk_is_not_copied.py`, and in `HealingTest`:
`MembersThatAllTakeNoWritesSendTheirChunksToASpare`, `LastMemberThatTakesNoWritesSendsItsChunksToASpare`.

**Failed attempt.** The first version required every member to be running, and so missed the case with two dead ones.

**Second fix.** With two dead members, the data had only one healthy copy for an hour, because the fix of KB59 could not rule out
uncommitted chunks on them. The fix of KB170 asks the clients. `last_copy_on_failing_disk_is_not_copied.py` requires full replication
within 60 s again.
