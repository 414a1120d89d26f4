#!/usr/bin/env python3
# Expected failure: KB22 (race)
"""A daemon and its watchdog are killed together, while an invalidation waits for a page's lock.

Correct: a later call on the mount fails, and does not hang. With WITHOUT_TRIGGER=1, only the daemon is killed.
"""
import mmap
import os
import random
import signal
import time

from harness import (MNT_DETACH, MNT_FORCE, TIMED_OUT, ChildCall, Cluster, Result, run_reproduction, unmount_path,
                     wait_until)
from support_clients import HAS_TRIGGER, MIB
from support_processes import find_watchdog, read_process_file

FILE_SIZE = 64 * MIB
READER_COUNT = 4
SEARCH_SECONDS = 30
TIMEOUT_SECONDS = 10


def load_repeatedly(cluster: Cluster) -> None:
    mapping = mmap.mmap(os.open(cluster.mounts[0] / "file", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    while True:
        mapping[random.randrange(FILE_SIZE)]


def write_repeatedly(cluster: Cluster) -> None:
    descriptor = os.open(cluster.mounts[1] / "file", os.O_WRONLY)
    while True:
        os.pwrite(descriptor, b"x", 0)
        time.sleep(0.01)


def stop_during_invalidation(daemon_id: int) -> bool:
    """Stops the daemon at a random time. Returns whether one of its threads is then blocked in an invalidation."""
    os.kill(daemon_id, signal.SIGCONT)
    time.sleep(random.uniform(0, 0.03))
    os.kill(daemon_id, signal.SIGSTOP)
    time.sleep(0.01)
    return any("fuse_reverse_inval_inode" in read_process_file(daemon_id, f"task/{thread_id}/stack")
               for thread_id in os.listdir(f"/proc/{daemon_id}/task"))


def check_behavior(cluster: Cluster) -> Result:
    with open(cluster.mounts[1] / "file", "wb") as file:
        file.truncate(FILE_SIZE)
    daemon_id = cluster.get_process_id("client-0")
    watchdog_id = find_watchdog(daemon_id)
    for function in [load_repeatedly] * READER_COUNT + [write_repeatedly]:
        ChildCall(function, cluster)
    is_invalidating = wait_until(lambda: stop_during_invalidation(daemon_id), SEARCH_SECONDS)
    for process_id in [watchdog_id] * HAS_TRIGGER + [daemon_id]:
        os.kill(process_id, signal.SIGKILL)
    outcome = ChildCall(os.stat, cluster.mounts[0] / "absent").wait_for_outcome(TIMEOUT_SECONDS)
    unmount_path(cluster.mounts[0], MNT_FORCE | MNT_DETACH)
    return Result(outcome != TIMED_OUT, f"an error within {TIMEOUT_SECONDS} s",
                  f"stat={outcome} is_invalidating={is_invalidating}")


run_reproduction(check_behavior, "--shards", "1")
