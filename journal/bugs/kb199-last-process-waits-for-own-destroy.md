# KB199: the last process of a mount namespace waited for its own reply to DESTROY

**Found by** a model, as a watchdog that stayed in the state D after a test run, and kept its loop device.

**Effect.** A daemon and its watchdog were the only processes of their mount namespace, as in a container. After `SIGKILL` of the daemon, or of both, the
last one never exited, until its connection was aborted. It kept the lock of the cache directory.

**Cause.** `do_exit` queues the release of the descriptors, then the destruction of the namespace's mounts, and runs that queue in reverse. So
`fuse_kill_sb_blk` sent DESTROY while the exiting process still held the last FUSE descriptor.

**Fix.** Both processes hold a descriptor of their mount namespace. Its release queues the destruction of the mounts for a later pass of `task_work_run`, which
follows the release of all descriptors, whatever their numbers. That needs no running code, so it also works after `SIGKILL`.

**Elsewhere**, only read: the watchdog's main thread, which answers DESTROY after the daemon's death, held short references of its own. Those were a copy of the
daemon's private link, and each `statx` of the reader barrier. Pool threads now drop both, and the watchdog closes the FUSE descriptor before it exits. The
daemon ran the same barrier once more after its request threads had stopped; that repetition is removed. Open files and mappings cannot cause the hang,
because they too release their mount in a later pass.

**Cost.** One descriptor.

**Test.** `last_process_of_namespace_hangs_at_exit.py`.
