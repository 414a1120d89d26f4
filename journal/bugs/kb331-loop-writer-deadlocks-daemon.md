# KB331: filling a loop-mounted image deadlocks the daemon in memory reclaim

**Found by:** A fault test without a fault: a job wrote 2 GiB to ext4 in an image, in the daemon's version 1 memory cgroup of 1 GiB.

**Symptom:** The job and the mount hung, and the mount was evicted, in 6 of 7 runs.

**Cause:** At the limit of such a cgroup, an allocation sleeps in `folio_wait_writeback`. The pages were those of the image's file system, whose write-back needs the daemon.

**Fix:** The daemon sets `PR_SET_IO_FLUSHER` before it forks its watchdog. If that is refused, and the cgroup or an ancestor has a limit below the machine's memory when a loop device is attached,
the device's writes fail from the first one on.

| Option | Outcome |
|---|---|
| `PR_SET_IO_FLUSHER` | Used, but **never run with effect**: the test machine refuses `CAP_SYS_RESOURCE` |
| Refuse the whole mount under a limit | Not built: most such mounts never back a writable loop device |
| Refuse only if a job shares the limit | Not built: a job can join the cgroup at any time, as it does in the test |
| Move the daemon out of the cgroup | Not built: it would evade the administrator's limit. A child cgroup shares that limit |
| Limit the loop device's dirty pages | Not built: one page under write-back suffices once anonymous memory fills the cgroup |

Version 2 throttles a cgroup's writers instead of that wait (from memory of the kernel's source; not run), so it is not refused.

**Cost:** One read of `memory.stat` for each attachment.

**Tests:** `loop_writer_deadlocks_daemon_in_reclaim.py`. Without the fix, three threads slept in reclaim, and the mount was evicted.

**Still open:** A limit that is set after the attachment, and the attachments of KB375.
