# KB12: a debugger that attaches during a contended append leaves a wrong position

**Found by:** The project itself; see [refused calls](../refused-calls.md).

**Symptom:** The bytes were at the end of the file, but `lseek` reported an earlier position.

**Cause:** The daemon checks for a tracer before the append, and attaches after it. If a debugger has attached in between, the daemon can only queue for the lock of the position, which the caller can take again first.

**Fix:** None. These options were reasoned, not built:

| Option | Result |
|---|---|
| Attach before the append | The attachment needs `PTRACE_O_EXITKILL`, so each appender that waits for a server would die with its daemon (KB24), and no debugger could attach during an outage |
| Attach without that option, and set it later | `PTRACE_SETOPTIONS` needs a stopped thread, which the caller is only after the reply. A daemon that dies then leaves a wrong position |
| Fail the call | Its bytes are in the file, so a repetition duplicates them |

**Tests:** `debugger_attach_leaves_wrong_position.py`, an expected failure.
