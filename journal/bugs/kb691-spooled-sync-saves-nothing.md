# KB691: a spooled program's `msync`, `RWF_SYNC` and `RWF_DSYNC` save nothing (partly fixed)

**Found by** an audit of the manual's limits, run by a model. The [design](../spooled-writes.md) had accepted it.

**Symptom.** With `--spooled-programs`, the call succeeded and the daemon was killed. After `capfs recover`, the file was empty.

**Cause.** FUSE passthrough runs these calls on the spool file, and sends no request.

**Fix for `msync`.** Only an `O_RDWR` descriptor can have a shared writable mapping, so such an open now takes the ordinary path. While another descriptor has a spool, it fails with `EBUSY`.

**Cost.** `mkfs.ext4` and `mkfs.erofs` open with `O_RDWR`. By the figures of 0.5.0, they take 5.8 and 6.6 times their local time again, instead of 1.2. `tar` is unchanged.
`--allow-ineffective-msync` restores the old behaviour, and the bug.

**Still open:** `pwritev2`, AIO or io_uring with `RWF_SYNC` or `RWF_DSYNC`. The options below are from reading the kernel's `fs/fuse/passthrough.c` and `iomode.c`; none was built.

| Option | Result |
|---|---|
| Refuse the flag | The kernel passes the call's flags to the spool file unchecked. No flag of the open reply restricts them |
| `FOPEN_DIRECT_IO` beside passthrough | Each write is a request again, and `mmap` still goes to the spool file: the opposite of what is needed |
| Make the GETXATTR before a write the check | It precedes only the first write after an installation of attributes. One for each write is the round trip that spooling removes |
| A spool file whose `fsync` fails | ext4, XFS and tmpfs have no such mode |
| A tracepoint | It can observe the call, but cannot delay its return |

So the only exact fix is to remove the option.

**Tests.** `spooled_msync_saves_nothing.py` fails with 0.5.0. `spooled_synchronous_write_saves_nothing.py` is an expected failure, and passes with an `fsync` after each write.
The older scripts of spooled writes use `O_RDWR`, and now pass the new flag.
