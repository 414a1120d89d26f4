# KB147: a job that was frozen at a read gate disabled the watchdog's gate for that file

**Found by** an independent test of the client and its kernel interface, run by a model.

**Effect.** With the daemon paused past its lease, `sendfile` and `splice` of another job reported an old end of file.

**Cause.** Opening a node's gate destroyed its mark, which the frozen thread kept in the kernel's list. As in KB74, every event that meets such a mark
passes.

**Fix.** An open gate keeps its mark, with an ignored event that nobody requests. The daemon removes it after the node's last readable descriptor is
released, when no thread can be in a read. `FAN_MARK_EVICTABLE` would need no removal, but the kernel could then drop a mark that the daemon takes for
closed.

**Cost.** One more `fanotify_mark` call for each opening of a gate, and one at the last close.

**Test.** `frozen_reader_disables_read_gate.py`.
