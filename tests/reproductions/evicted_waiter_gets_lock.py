#!/usr/bin/env python3
"""A lock is granted to a waiter whose mount is paused. That mount is evicted, and another process takes the lock.

Correct: when the mount continues, the waiter's flock() fails or goes on waiting. WITHOUT_TRIGGER=1 keeps the lock
during the pause, so that no grant is sent. A round in which a stall also evicts the holder is inconclusive, and is
repeated on another file.
"""
import fcntl
import os
import signal
import time

from harness import ChildCall, Cluster, Result, get_outcome, require_condition, run_reproduction, write_synced
from support_clients import HAS_TRIGGER

LEASE_SECONDS = 5
MAX_ROUND_COUNT = 5


def run_round(cluster: Cluster, descriptors: list[int]) -> Result:
    """Raises OSError with EIO if the holder, descriptors[0], has lost its lock."""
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
    if outcome == "granted":
        os.pread(descriptors[0], 1, 0)
    return Result(outcome != "granted", "an error or a further wait", outcome)


def check_behavior(cluster: Cluster) -> Result:
    names = [f"file-{index}" for index in range(MAX_ROUND_COUNT)]
    for name in names:
        write_synced(cluster.mounts[0] / name, b"content")
    for descriptors in [[os.open(mount / name, os.O_RDONLY) for mount in cluster.mounts] for name in names]:
        result = get_outcome(run_round, cluster, descriptors)
        if result != "EIO":
            break
    require_condition(isinstance(result, Result), f"the holder's call failed with {result}")
    return result


run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "1", "--data-servers", "1", "--data-replicas",
                 "1", "--lease", f"{LEASE_SECONDS}s")
