#!/usr/bin/env python3
"""L2: an evicted writer's descriptor fails at each later write, fsync and close, also after a crash of the daemon.

A job maps a synced file. Its daemon is paused past the lease, so the descriptor gives EIO. Then the daemon is killed.
With CASE=store, the eviction loses a store, and another mount runs `capfs recover` before the kill.
Correct: write, fsync and close still give EIO. With WITHOUT_TRIGGER=1, the daemon is not killed.
"""
import mmap
import os
import signal
import time

from harness import CAPFS, Cluster, Result, get_outcome, require_condition, run_command, run_reproduction
from support_operations import HAS_TRIGGER
from support_restart import DEV_OPTIONS, crash_daemon


def check_behavior(cluster: Cluster) -> Result:
    local, remote = (mount / "output" for mount in cluster.mounts)
    has_store = os.environ.get("CASE") == "store"
    descriptor = os.open(local, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"a" * (1 << 20))
    mapping = mmap.mmap(descriptor, 0)
    mapping.read(1)
    os.fsync(descriptor)
    time.sleep(1.2)
    if has_store:
        mapping[8:13] = b"store"
    cluster.send_signal("client-0", signal.SIGSTOP)
    get_outcome(remote.read_bytes)  # Returns after the eviction.
    cluster.send_signal("client-0", signal.SIGCONT)
    time.sleep(2)
    require_condition(get_outcome(os.pwrite, descriptor, b"x", 0) == "EIO", "the eviction has not failed the descriptor")
    if has_store:
        get_outcome(os.fsync, descriptor)
        run_command(CAPFS, "recover", remote)
    if HAS_TRIGGER:
        crash_daemon(cluster)
    mapping.close()
    outcomes = (get_outcome(os.pwrite, descriptor, b"result", 0), get_outcome(os.fsync, descriptor),
                get_outcome(os.close, descriptor))
    content = get_outcome(lambda: remote.read_bytes()[:13])
    return Result(outcomes == ("EIO",) * 3, "EIO from write, fsync and close", f"{outcomes}, content={content}")


run_reproduction(check_behavior, *DEV_OPTIONS, "--lease", "5s")
