# KB387: stores to a mapping after `close` are unsaved after `syncfs` (open)

**Found by** an independent test of the fix of KB13, run by a model.

**Symptom.** On a mount that needs `--allow-ineffective-syncfs`, a job maps a file, closes it, stores, and calls `munmap` and `syncfs`. After the daemon's death, a reader gets `EIO`.

**Cause.** Only `FLUSH` waits for the commit, and it precedes the stores. The kernel sends no `SYNCFS` to such a mount.

**Option.** A commit at `RELEASE` only narrows the window, because `munmap` does not wait for that request. Not built. The changelog had claimed that only open files stay unsaved, and was corrected.

**Failed attempt (2ff8aa47, undone).** `munmap` writes the dirty pages back, so on such a mount the daemon answered a page `WRITE` only after its commit. The script passed, but that was not exact:

- A page under write-back blocks its invalidation. In an outage, or on full data servers, the commit would hold the pages beyond the lease, and readers would load old bytes.
  So the reply is sent early once the file is being invalidated, or the commit has failed. `munmap` cannot report either.
- Before Linux 6.16 the kernel writes back a copy of the page, and `munmap` does not wait for the reply. Those are most of the kernels without `FUSE_SYNCFS`.

**Rejected.** Failing page reads after the last `FLUSH` would give `SIGBUS` to each program that maps a file and closes it. A tracepoint on `syncfs` can only observe, and most such mounts cannot load one.

**Its cost.** Only on these mounts, a store to a page under write-back waits for the commit. While the data servers are unreachable, so does `munmap`, even of a killed job. Seconds from `mmap` to the end of `close`, in two alternating runs of two rounds, at a load average near 140:

| Stores | 0.5.0 | Attempt |
|---|---|---|
| 256 MiB in order | 1.75, 1.65, 1.36, 1.42 | 1.81, 1.74, 1.81, 1.95 |
| Every second page of 32 MiB | 0.46, 0.67, 0.53, 0.39 | 0.56, 0.54, 0.61, 0.87 |
| One page | 0.009, 0.013, 0.010, 0.011 | 0.010, 0.009, 0.009, 0.017 |

**Why it was undone.** An independent test, run by a model, found three bugs that it caused. They hit ordinary programs without a daemon's death, or silently, which is worse than this reported loss.

| ID | Effect | Test, which passes again |
|---|---|---|
| KB742 | A page's write-back counted as an `fsync`, so `capfs recover` kept 8 MiB of zeros | `write_back_makes_recover_keep_zeros.py` |
| KB743 | In a data outage, a plain `pread` waited for the withheld reply, and `SIGKILL` did not end it | `data_outage_blocks_killed_reader_of_mapped_file.py` |
| KB744 | A second `mmap` of 16 MiB of dirty pages made one commit for each page: 6.8 s instead of 0.26 s | Timed once: 0.36 s |

**Test.** `close_saves_files_without_syncfs.py`, an expected failure.
