# KB217: a traced program's rename onto a hard-linked file fails with `ESTALE`

**Found by:** An independent test with ordinary programs, run by a model.

**Symptom:** Under a tracer or through io_uring, the rename failed without any contention.

**Cause:** The fix of [KB80](kb080-racing-renames.md) refuses a lookup that finds a file under another name. That used the kernel's one repetition, which the entry cache then needed too. Only the restart of KB196 hid this.

**Fix:** The lookup is refused only if that restart is scheduled.

**Failed attempt:** The record of the repetition served as the proof that the daemon was already attached. It ends when a name is absent, and 94 of 600 requeued jobs were claimed twice. The daemon now reads the caller's `TracerPid`.

**Cost:** KB80 returns for the files of callers that cannot be restarted: traced ones, io_uring, a daemon without `ptrace`, and architectures other than x86-64.

**Tests:** `traced_rename_onto_hard_link_gets_estale.py`.
