# KB395: an execution failed a writer that came first

**Found by** an independent test, run by a model.

**Symptom.** One mount had a program open for writing, and another executed it. The `execve` succeeded, and the writer got `ETXTBSY` or `SIGBUS`. It was a regression of the fix of KB348.

**Cause.** An execution ignored the writable handles of other sessions.

**Fix.** A client that gives up bits while it has a writable handle keeps the bit `kOpenWriter`. An execution asks such holders, and fails if one still has its handle.

| Option | Result |
|---|---|
| The writer refuses the revoke that the execution causes | Not built. The kernel's lookup, or any reader, has taken the write bits earlier, so the execution causes none |
| Each execution asks the shard | Not built. It costs a commit for each start of a cached program |
| The execution fails whenever the shard has the bit | Not built. `RELEASE` is late, so a write, a close and an execution would fail |
| A report says whether another session has the bit, and only then the execution asks | Built. Other executions send no additional message |

Details that the first design lacked:

- A refusal can be delayed until after the close, and would then fail a later execution. So the revoke carries the last ticket, and the refusal fails no later one.
- The FUSE layer took the exclusive bits before the client counted the handle, so an acknowledgement could fall in between. `Client::open()` now does both without a suspension, which also puts that step into the simulator.
- A commit can release the write bits without an acknowledgement, and the leader can grant a lookup without the log. The first now declares the handle, and the second is not used while the bit exists.

**Cost.** A refused execution takes 0.5 s, as on one mount. The bit outlasts the handle until the next revoke or release, so the first execution after it needs an answer of the former writer, or the end of its session.

**Limits.** The protection ends with the writer's session. An open that does not get the exclusive bits has none: that of an incomplete file, or one that fails to flush another writer on full servers.
Nor has an open that overlaps a `chmod +x` on its own mount.

**Tests.** `execution_fails_earlier_writer.py`, `RunningProgramTest`, `ProgramModel`. 16 of 25 simulator seeds detect `forget-open-writer`. The model has one executing client and no cancellation, so it does not check the ticket.

**Unexplained.** The first version took the exclusive bits before every `chmod` with an execute bit, which includes the clearing of a set-ID bit. With it, `fallocate_of_set_id_file_gets_eperm.py`
once had not ended after 150 s on an overloaded machine, and then passed four times in about 20 s. Now only a `chmod` of a file that is not executable yet takes them.
