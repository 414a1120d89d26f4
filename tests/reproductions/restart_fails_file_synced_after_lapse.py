#!/usr/bin/env python3
# Variant: CASE=mapped
"""J2, J3: a crash fails only the descriptors of files with unsaved state.

A job stores to a mapping. The daemon is paused until its watchdog has spooled that page, and continues with its session.
The job unmaps the file, and its fsync and syncfs succeed. Two seconds later the daemon is killed. CASE=mapped keeps the mapping.
Correct: write, fsync, syncfs and close succeed, and the file is readable. WITHOUT_TRIGGER=1 omits the pause.
A run in which the pause ends the session does not show the fault.
"""
import mmap
import os
import signal
import time

from harness import LIBC, Cluster, Result, compare_values, get_outcome, run_reproduction, wait_until
from support_operations import HAS_TRIGGER
from support_restart import DEV_OPTIONS, crash_daemon, is_page_mapped, write_and_sync


def check_behavior(cluster: Cluster) -> Result:
    local, remote = (mount / "output" for mount in cluster.mounts)
    descriptor = os.open(local, os.O_RDWR | os.O_CREAT)
    os.pwrite(descriptor, b"a" * (1 << 20), 0)
    os.fsync(descriptor)
    mapping = mmap.mmap(descriptor, 0)
    mapping[8:13] = b"store"
    if HAS_TRIGGER:
        cluster.send_signal("client-0", signal.SIGSTOP)
        is_spooled = wait_until(lambda: not is_page_mapped(local))
        time.sleep(0.2)
        cluster.send_signal("client-0", signal.SIGCONT)
        if not is_spooled:
            return Result(True, "a spooled page", "the watchdog has not removed the page")
    time.sleep(1)
    if os.environ.get("CASE") != "mapped":
        mapping.close()
    if LIBC.syncfs(descriptor) != 0:
        return Result(True, "a lapse within the session", "the pause has ended the session")
    if not mapping.closed:
        mapping.read(1)
    os.fsync(descriptor)
    time.sleep(2)
    crash_daemon(cluster)
    mapping.close()
    outcomes = (write_and_sync(descriptor, b"result"), LIBC.syncfs(descriptor), get_outcome(os.close, descriptor))
    return compare_values((("ok", 0, None), b"resultaastore"), (outcomes, get_outcome(lambda: remote.read_bytes()[:13])))


run_reproduction(check_behavior, *DEV_OPTIONS)
