# KB13: without `FUSE_SYNCFS`, `sync` saves nothing

**Status:** fixed for closed files.

**Effect.** Before Linux 6.18, or without a loop device, `syncfs` succeeds without a request. A job that closed its files and called `sync` lost them with the daemon.

**Change.** Such a mount implies `--wait-on-close`. The condition is the mount's actual lack of `FUSE_SYNCFS`. Tying it to `--allow-ineffective-syncfs` alone was rejected: it would slow
mounts whose `syncfs` works, among them those of `bench storm` and `bench publish`, which always pass the option.

**Cost.** On such a mount, each `close` of a written file costs an `fsync`. This was not measured. Other mounts are unchanged.

**Still open.** Files that are open during the `syncfs`: the kernel does not tell the daemon of the call.

**Test.** `ineffective_syncfs_loses_closed_file.py`, and `syncfs_is_ineffective_without_loop_device.py`, an expected failure.
