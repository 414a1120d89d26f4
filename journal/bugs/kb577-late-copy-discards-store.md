# KB577: a late caller of `copy_file_range` discards another job's store

**Found by** an independent test, run by a model.

**Symptom.** The copying job waited for a core after the reply. A second job saw the new size, mapped the output and stored to it, and the store vanished. If the copying job had opened the output with `O_RDWR`, the second job got `SIGBUS`.

**Cause.** After the reply, the kernel discards the pages of the range, even dirty ones, and only then raises its size. The daemon had raised the size earlier for the `stat`, so the range could have pages.

**Fix.** From the arrival of the request until the kernel has raised the size itself, the daemon does not raise it into the range. A call that needs the new size waits for the copying job. The next daemon inherits that state.

| Option | Outcome |
|---|---|
| Always hold back the page reads of the range | That is what gave `SIGBUS`: the read has the page's lock, the copy waits for it, and only a failure ends that |
| Delay an `O_RDWR` open | Not built: it misses a descriptor that is already open |
| Copy through the client if the output has an `O_RDWR` descriptor | Not built: many programs create their outputs that way, and would lose the shared chunks |

**Cost.** `stat`, `open` and reads of the output wait while the copying job waits for a core.

**Test.** `late_copy_discards_store.py`, also with `CASE=read_write`. It no longer accepts an error of the second job.
