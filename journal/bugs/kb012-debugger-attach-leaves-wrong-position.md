# KB12: a debugger that attaches during a contended append leaves a wrong position

**Found by:** The project itself; see [refused calls](../refused-calls.md).

**Symptom:** The bytes were at the end of the file, but `lseek` reported an earlier position.

**Cause:** The daemon checked for a tracer before the append, and attached after it. If a debugger had attached in between, the daemon could only queue for the lock of the position, which the caller can take again first.

**Fix:** The daemon attaches before an append that can miss the kernel's offset. If that fails, the append must be at that offset, or fails with `EBUSY` and no effect.
Outside the mixed state, it first tries that offset without attaching, so an uncontended append is not traced.

**Cost:** The attachment needs `PTRACE_O_EXITKILL`. So a contended appender that waits for a server now dies with its daemon (KB24), and no debugger can attach to it meanwhile. The time was not measured.

These options were reasoned, not built:

| Option | Result |
|---|---|
| Attach without that option, and set it later | `PTRACE_SETOPTIONS` needs a stopped thread, which the caller is only after the reply. A daemon that dies then leaves a wrong position |
| Fail the call | Its bytes are in the file, so a repetition duplicates them |

**Tests:** `debugger_attach_leaves_wrong_position.py`.
