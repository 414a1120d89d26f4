# KB651: `sync` or a remount consumed the error of `syncfs`

**Found by** an independent test, run by a model. After an eviction, a remount and `capfs recover`, the job's first `syncfs` succeeded although its write was lost.

**Cause.** Every `FUSE_SYNCFS` cleared the unreported loss, also if the kernel discards the result.

**Fix.** With an unreported loss, the daemon reads the caller's system call, and keeps the loss unless that is `syncfs` and still waits. The daemon's own sync after an abort keeps it too.
A hidden caller counts as `syncfs`, because otherwise that call could fail for ever. Nothing is inspected without a loss.

**Test.** `remount_consumes_syncfs_error.py`.
