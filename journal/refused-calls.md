# Refusing what cannot be corrected

[A review](dependency-review.md#the-remaining-limits) left three wrong results that the daemon could refuse. Runs are on Linux 7.3 with `preempt=none`, on a shared 32-core machine.
Functions marked † were read as text, in copies of several kernel versions, none known to be 7.3.

## A hidden copy

`generic_copy_file_checks` † loads `i_size` before the gate. The event has no offset or descriptor, and for a hidden thread no id: `copy_event_to_user` † then gives no pidfd either.
So a stale copy, a repetition and a plain `read` look alike.

| Option | Result |
|---|---|
| Refuse a read whose admission finds the size outdated | The earlier state. The new test got 0 within a second, because an `fstat` had updated the size first |
| Refuse each hidden read until the old descriptors are closed | Exact, and not built. No repetition would succeed, and one idle descriptor would fail every later `cat` |
| Refuse for some time after each growth | Not built: it fails the read after the `fstat` of `tail -f` |
| **The update itself waits for 50 ms, an RCU grace period and the gate's queue. Reads that arrive meanwhile fail at its end** | No 0 in 4 runs, and each repetition succeeded |

This is not exact. A thread that stays preempted, or sleeps in the event's allocation, for that whole wait still gets 0. The second option could refuse it.

So a daemon outside the initial PID namespace now refuses to mount without `--allow-stale-end-of-file`. That option used to disable the refusals, which would have left them
unreachable for hidden callers. They now stay in force, except that a daemon without `CAP_SYS_PTRACE` refuses no append or truncation.

## A truncation that cannot be restarted

`truncate_inode_partial_folio` † zeroes the page in place. The daemon now sends the `EINTR` of the restart also if it could not attach. It sees no pipes, so it also refuses callers that have none;
but only while another thread holds the lock of the split page during its write-back. Before, the test found zeros within a second.

## The position after an append

`generic_write_checks` † takes the offset from `i_size`. Where the position cannot be corrected, the write now requires the file to have that size, and the refusal updates `i_size`.
A hidden `open` with `O_APPEND` now also lowers `i_size`; before, the position was 41 instead of 2 after another client's truncation.

Under another tracer, the correction is exact only if the caller does not hold `f_pos_lock`, which `file_needs_f_pos_lock` † decides from the reference count. Before the write, the daemon at first tried
`lseek` on a copy of the descriptor, and refused the append only if that slept. Wrong guess: an unshared descriptor is never refused. That happened in 1 of 7 runs of 60 appends, probably because the
daemon's copy for the previous append was still open. The probe is removed: see [the daemon's death](#the-daemon-dies-while-it-is-attached).

## io_uring at the current position

Wrong guess, also in the earlier entries: io_uring's position is wrong only under contention. We refused such appends, and the repetition still left the position at 5 instead of 6.
`fuse_direct_IO` † advances a local copy of the offset, and `kiocb_done` † stores the unchanged `ki_pos`. On one mount, two reads of `0123456789` at the offset -1 both returned `01`, and two
writes overwrote each other. The local file system was right.

| Option | Result |
|---|---|
| Refuse a contended append | Built and removed: the position is wrong at any offset |
| `FUSE_ASYNC_DIO` | Not built. It does not advance `ki_pos` either, and has [other faults](kernel-nodes.md) |
| Set the position afterwards | Not built. Linked requests and other threads continue without a return to user mode |
| Inspect the caller of each direct transfer | Not built. It would refuse the first transfer too, but a 4 KiB `pread` takes 188 µs with the inspection, and 58 µs without |
| Inspect the first transfer of each handle | Not built. One inspection took 130 to 206 µs, and `open`, `read` and `close` together 118 µs. The limit was 10% |
| Exempt a thread that has repeated an offset by other means | Built and removed: two `pwrite` calls disabled the check. Repeating one `pread` took 41 µs instead of 188 µs |
| **Inspect a transfer that repeats its handle's last offset, and refuse it if a ring has an entry with the offset -1 for the file** | The second transfer fails. Explicit offsets can repeat |

The times are medians of 5 runs of 1,000 calls from Python, at a load average above 50. They include the transfer to a pool thread.

The first version compared only the last request's offset, which misses a transfer of several requests, and permitted a transfer whose entry it could not find. Now the descriptor's position
decides that case, because a transfer at any other offset was explicit.

This is not exact either: the position is wrong after the first transfer, and [some repetitions are missed](../docs/kernel-interface.md#io_uring). A daemon could refuse those, at the cost above. The remedy belongs in the kernel.

## The daemon dies while it is attached

`TracerFaultTest` pauses the daemon while it traces a job, and then kills it, or resumes it after its lease. No job stayed stopped: `exit_ptrace` † detaches it. A copy has been denied before
its restart, so it fails or continues correctly. But an append has already succeeded, and in 15 of 20 runs the job continued with a wrong position.

| Option | Result |
|---|---|
| Refuse and restart the append, like a copy | Not built: each append to a shared log would move the capability |
| Replace the stopped call's result with an error until the correction | Not built: the daemon can die before the stop |
| **`PTRACE_O_EXITKILL`, for appends only** | The job dies with the daemon, also if its write would only have failed |

If the LSEEK of the correction fails, the daemon now uses `SEEK_SET`, which needs no request; no test forces that. A job with another tracer cannot be bound to the daemon's life, so
all its contended appends are refused. A debugger can still attach between that check and the correction; the daemon then only queues for `f_pos_lock`.

## Other claims that were compared with the source

`filemap_fault` † returns `SIGBUS` before any request, `fanotify_release` † allows the pending events, and `getcwd` † takes only the RCU lock. `vfs_link` † fails with `ENOENT` at a cached link count of 0.
An `unlink` is not conditional on its inode, so it can leave that count in a file that another client has just exchanged; this was not reproduced.
