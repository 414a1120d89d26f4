# KB338: calls take minutes with `kernel.yama.ptrace_scope=3`

**Symptom:** The mount started, a contended append took 60 s, and an `ftruncate` took longer.

**Cause:** The daemon tested its access to a caller with the link `cwd`, which needs only the permission to read. `stack` and `syscall` need the permission to attach, and their errors looked like a thread that is still running.

**Fix:** `is_tracing_denied` reads `personality`, which needs that permission, and such a caller is hidden. The mount tests a child process, and is refused without `--allow-stale-end-of-file`.
The reader barrier keeps the weaker test, because the files that it needs stay readable.

**Rejected:** Testing in `can_inspect_thread`. That runs on the event loop, and the read can wait for an `exec` that waits for the daemon.

**Test:** `yama_disables_inspection.py`, with a mock, because only a reboot undoes that setting.
