# KB7: a failed or cancelled change takes effect later

**Found by:** The project's own notes.

**Symptom:** Reproduced in the simulator in two ways. A removal that the network held for 4 s ran after its caller had been killed. A removal that waited in the shard ran after the client had ended its session and failed the call.

**Cause:** A killed caller waits only 3 s for the answer, and a leader accepted a request of any age. A client that ended its session failed the pending changes before the shard knew.

**Fix:** A cancellable change carries a lower bound of the leader's clock at its sending. The leader refuses it if that is over 2.5 s ago or of another term, and a caller that still waits repeats it. A pending change fails only after the shard has ended the session.

**Cost:** Changes make no progress while requests take over 2.5 s to reach the leader, and one that is resent to a new leader takes another round trip.

**Tests:** `CancellationTest.DelayedChange*`, `ChangeFailsOnlyWhenTheShardHasEndedItsSession`.

**Remains:** a change that the leader accepted in time can commit, or end its wait, after a killed caller's 3 s, if the shard has no quorum or the cancellation cannot reach it.
The client cannot recall it, so the only alternative is a process that cannot be killed during an outage.

That remainder has two parts. In `killed_change_takes_effect_after_outage.py` the entry is already in the leader's log. No protocol lets a cut-off client learn or prevent its commit, and every later change is ordered after it.
A change that still waits for a revoke can also run after the exit, if the acknowledgement overtakes the cancellation. The shard could refuse a change that has waited for 2.5 s, so that a living caller repeats it.
That was not built: the repetition loses its position in the queue, so a writer whose flushes take longer could starve it.

## `SIGTERM` and `umount -f`

Independent tests, run by a model, found two more triggers.

| Trigger | Cause | Fix | Tests |
|---|---|---|---|
| `SIGTERM` in an outage | The daemon gave up closing the session after three attempts, and then failed the call | It keeps trying while the caller of a sent change waits. That call still gets `EIO`, but only after the shard has executed or dropped the change | `terminated_daemon_fails_pending_change.py`, `CancellationTest.ShutdownFails*` |
| `umount -f` | The kernel failed the calls, and their changes kept waiting in the shard until the session was closed, up to a lease later | The daemon cancels every request of an aborted connection, and waits up to 3 s for the answers | `forced_unmount_leaves_waiting_change.py` |

**Cost:** In an outage, such a daemon exits only when the outage ends or those callers are killed. It already waited for its buffered writes.

**Remains:** `umount -f` fails the calls without the daemon, so during an outage it has the limit of a killed caller.
