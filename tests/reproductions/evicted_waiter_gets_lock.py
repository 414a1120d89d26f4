#!/usr/bin/env python3
"""A lock is granted to a waiter whose mount is paused. That mount is evicted, and another process takes the lock.

Correct: when the mount continues, the waiter's flock() fails or goes on waiting. WITHOUT_TRIGGER=1 keeps the lock
during the pause, so that no grant is sent.
"""
import fcntl
import os
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, write_synced
from support_clients import HAS_TRIGGER

LEASE_SECONDS = 5


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"content")
    descriptors = [os.open(mount / "file", os.O_RDONLY) for mount in cluster.mounts]
    fcntl.flock(descriptors[0], fcntl.LOCK_EX)
    waiter = ChildCall(lambda: fcntl.flock(descriptors[1], fcntl.LOCK_EX) or "granted")
    time.sleep(1)
    cluster.send_signal("client-1", signal.SIGSTOP)
    try:
        time.sleep(1)
        if HAS_TRIGGER:
            fcntl.flock(descriptors[0], fcntl.LOCK_UN)
            fcntl.flock(descriptors[0], fcntl.LOCK_EX)
        else:
            time.sleep(LEASE_SECONDS)
    finally:
        cluster.send_signal("client-1", signal.SIGCONT)
    outcome = waiter.wait_for_outcome(3)
    if outcome == "granted" and get_outcome(os.pread, descriptors[0], 1, 0) == "EIO":
        outcome = "granted after a stall had ended the holder's session"
    return Result(outcome != "granted", "an error or a further wait", outcome)


run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "1", "--data-servers", "1", "--data-replicas",
                 "1", "--lease", f"{LEASE_SECONDS}s")
