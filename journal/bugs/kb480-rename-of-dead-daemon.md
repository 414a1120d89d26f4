# KB480: the waiting rename of a dead daemon takes effect after its error (open)

**Symptom.** A rename waits at its shard for a paused holder, and its daemon is killed. The call fails at once. If the holder answers before the session has ended, the rename takes effect.

**Cause.** The kernel's requests are failed before the sessions are ended, because ending them requires that the pages have been invalidated.

**Not fixed.** These options were compared by reading the code, and none was built:

| Option | Result |
|---|---|
| End the sessions first | Other mounts could write while this kernel still serves old pages |
| The watchdog keeps the changes of names unanswered until the sessions have ended | Their callers hold the locks of the directories and cannot be killed, for a whole outage. Without the record of the sessions, as in the test, the watchdog never learns of the end |
| The shard drops the waiting changes when the connection breaks | It only narrows the window, because the shard can notice that after the call has failed |

**Test.** `rename_of_dead_daemon_takes_effect_later.py`, an expected failure.
