# KB325: a restore forgot the replaced servers of the saved map

**Found by** an independent test of the fix of KB294, run by a model.

**Symptom.** With one replica, a data server was killed during its drain and stayed down during a restore, a second backup and a second restore.
`server remove` then succeeded, and an unchanged file gave `EIO`.

**Cause.** The first restore kept the server as a `replaced_server_index`. The second read only the members of the saved map. A backup during a repair has such entries too.

**Fix.** A replaced server that does not answer, or that reports chunks of the copyset, remains the replaced server of its successor, or else of another member.

**Cost.** While that server is down, a read of a chunk that no member has waits for it. No format changes.

**The last case.** A member has one `replaced_server_index`, and a displaced silent member takes precedence. So a replaced server was still forgotten if every
member of its copyset was silent and displaced. Such a restore is now refused, and the error names the data servers to start. If they are lost for good,
the new cluster must not list them.

**Tests.** `MemberSelectionTest.SilentReplacedServerIsRetained`, `MemberSelectionTest.AnsweringReplacedServerIsRetainedOnlyWithChunks`,
`MemberSelectionTest.RestoreThatWouldDropAReplacedServerIsRefused`.
