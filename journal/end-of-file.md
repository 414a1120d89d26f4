# The last false ends of file

This continues [one-node-per-file.md](one-node-per-file.md). The experiments used two mounts on one shared, loaded 32-core machine with Linux 7.3. Rates are those of a Python loop.

## Past the end of an incomplete file

`capfs check` on 54 mounts saw `sendfile` return 0 inside a lost append. The reported size includes one failing byte, but a read that starts past it sends no request.

| Option | Outcome |
|---|---|
| `FAN_PRE_ACCESS`, whose events have a range | `EOPNOTSUPP`: the file system must set `SB_I_ALLOW_HSM` |
| Deny every call but `read` | Not built. `sendfile` of the saved bytes would fail |
| **Keep the gate closed, and read the offset from the waiting thread** | Built. It is in `/proc/TID/syscall`, in the thread's memory or in `fdinfo`. Calls with an unknown offset (AIO, io_uring, `exec`, loop devices) still fail |

The same kind had two more members. A `read()` through the page cache sends only a GETATTR, which now makes the same check. `SEEK_DATA` and `SEEK_HOLE` answered `ENXIO`.
The checker's workload now reads past the end of each incomplete file. Without the fix, `PassesWhileClientsAreKilledAndPaused` found 4 `short_file` in one of two runs.

A group of the class `FAN_CLASS_PRE_CONTENT` may choose a denial's errno, also for `FAN_ACCESS_PERM`. `process_access_response` accepts seven values; `ESTALE` gave `EINVAL`, so it becomes `EIO`.

## `copy_file_range` after an append

`vfs_copy_file_range` cuts the length at `i_size`, then waits at the gate, and then returns 0 for an empty length.

| Option | Outcome |
|---|---|
| Each append waits until the readers' kernels have the size | Emulated with an `fstat` on the reader's mount after each append of 100 bytes: 387 to 450 appends/s instead of 29,892 to 34,973. One idle descriptor anywhere would end a writer's buffering |
| Raise `i_size` to 1 GiB at each revoke, and lower it at the next grant | Tried with one more call in `revoke_nodes`. During 374 appends, 145 of 139,924 `SEEK_END` calls returned the false size, because the kernel loads `i_size` after the GETATTR reply. None of 74,161 `fstat` calls did |
| Deny the call | Not built alone: the last call of each `cp` of a growing log could fail |
| **Deny it, and restart it** | Built |

The daemon attaches with `PTRACE_SEIZE` and `PTRACE_INTERRUPT`, denies the event, and replaces the result with `ERESTARTNOINTR` before the thread reaches user space. If it cannot attach,
or dies meanwhile, the caller gets the denial. Only a copy that starts at or past an outdated size, and below the current one, is restarted.

A thread can be preempted between the load and the gate. So after a growth, the gate opens only after a reader barrier, which runs in the background and 100 ms later.

One gap remained, and was [narrowed later](refused-calls.md#a-hidden-copy). A hidden caller's call is unknown, so any of its reads fails once if its admission finds the size
outdated; that misses a size that another thread has updated first.

## `SIGBUS` past the old end of file

`filemap_fault` compares the index with `i_size` before any request or event. So only the first two options above reach it. The first makes appends 70 to 87 times slower, and the second
replaces a failure with a wrong result. It stays.

## One fanotify group

`fsnotify_open_perm_and_set_mode` enables a descriptor's events only if a mark covers the file at its `open`. So one group marks the whole file system and ignores the event. With an inode mark in
that same group, a read caused no event: the ignore mask applies to all of a group's marks. The inverse, an ignoring mark on each open file, would add two calls to every open, and was not built.

## Without any running process

[watchdog.md](watchdog.md#without-any-running-process) has the kernel's side. These runs used the real daemon:

| Case | Attempt | Result |
|---|---|---|
| Daemon and watchdog stopped | None | The mapping showed the old bytes in 3 of 3 runs, and for 0.7 to 1.0 ms after both continued. This stands in for a suspend, which we could not run |
| The same | A permanent mark, which blocks `splice` and `read` but not mappings | Cached 4 KiB reads fell from 590,000 to 829,000 per second to 8,200 to 10,300, with a responder that only allows |
| Both killed | Another process marks the inode or the file system through a surviving descriptor | `ENOTCONN`, and `sendfile` returned 0 at the old end |
| The same | It opens the file again, to invalidate the pages with a `direct_io` mapping | `ENOTCONN` |

So `splice` on a frozen mount could be refused, at 60 times the cost of each cached read, or more. We did not, because mappings would still serve the same pages: a load from one runs no kernel code.
`capfs check` no longer excuses an old page after a pause, so it reports one on a paused virtual machine.
