#!/usr/bin/env python3
"""J3: a daemon is killed while its watchdog has spooled a store to a mapped file that was synced before.

Correct: the store is saved, or the writer's fsync and the other mount's read both fail.
"""
import mmap
import os
import signal

from harness import Cluster, Result, get_outcome, require_condition, run_reproduction, wait_until
from support_restart import DEV_OPTIONS, crash_daemon, is_page_mapped


def check_behavior(cluster: Cluster) -> Result:
    local, remote = (mount / "output" for mount in cluster.mounts)
    descriptor = os.open(local, os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"a" * mmap.PAGESIZE, 0)
    mapping = mmap.mmap(descriptor, 0)
    mapping[:5] = b"first"
    os.fsync(descriptor)
    mapping[:5] = b"later"
    cluster.send_signal("client-0", signal.SIGSTOP)
    require_condition(wait_until(lambda: not is_page_mapped(local), 60), "the watchdog has not removed the page")
    crash_daemon(cluster)
    outcomes = (get_outcome(os.fsync, descriptor), get_outcome(lambda: remote.read_bytes()[:5]))
    return Result(outcomes[1] == b"later" or outcomes == ("EIO", "EIO"), "the later store, or EIO twice", str(outcomes))


run_reproduction(check_behavior, *DEV_OPTIONS, "--lease", "4s")
