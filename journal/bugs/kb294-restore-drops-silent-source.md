# KB294: a restore dropped the silent source of a move

**Found by** an independent test of the fix of KB272, run by a model. No release had the bug.

**Symptom.** With one replica, a data server was killed during its drain and was down during `backup restore`. It then had no copyset, `server remove`
succeeded, and an unchanged file gave `EIO`.

**Cause.** The restore took a server that did not answer for one without chunks. So the destination of the move, with a partial copy, displaced its source.

**Fix.** A listed member that does not answer and is displaced becomes the `replaced_server_index` of a new member. As after a repair, it then is a source
for readers and is not drained, until that member is complete or the server is abandoned.

**Cost.** While that server is down, a read of a chunk that no member has waits for it. No format changes.

**Limits.** The restore still forgot the replaced servers of the old map: see KB325.

**Test.** `MemberSelectionTest`.
