#!/usr/bin/env python3
"""A job is killed while its record lock request waits for a slow shard, and the next job requests the same lock.

Both use their parent's descriptor, and the kernel usually gives the second job the lock owner ID of the first.
Correct: another mount cannot lock the file while the second job has the lock. WITHOUT_TRIGGER=1 omits the first job.
"""
import fcntl
import multiprocessing
import os
import signal
import time

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     write_synced)
from support_clients import HAS_TRIGGER

ROUND_COUNT = 3


def run_round(cluster: Cluster, name: str) -> object:
    write_synced(cluster.mounts[0] / name, b"content")
    descriptors = [os.open(mount / name, os.O_RDWR) for mount in cluster.mounts]

    def start_job(is_locked) -> int:
        def hold_lock() -> None:
            fcntl.lockf(descriptors[0], fcntl.LOCK_EX, 10)
            is_locked.set()
            signal.pause()

        process_id = ChildCall(hold_lock).process_id
        time.sleep(0.3)
        return process_id

    def kill_job(process_id: int) -> None:
        os.kill(process_id, signal.SIGKILL)
        os.waitpid(process_id, 0)

    is_locked = multiprocessing.Event()
    cluster.send_signal("metadata-0", signal.SIGSTOP)
    try:
        time.sleep(0.1)
        if HAS_TRIGGER:
            kill_job(start_job(multiprocessing.Event()))
        holder_id = start_job(is_locked)
    finally:
        cluster.send_signal("metadata-0", signal.SIGCONT)
    require_condition(is_locked.wait(60), "the second job got no lock within 60 s")
    # The shard executes this request after every earlier one of the mount.
    fcntl.lockf(descriptors[0], fcntl.LOCK_EX, 1, 100)
    outcome = get_outcome(fcntl.lockf, descriptors[1], fcntl.LOCK_EX | fcntl.LOCK_NB, 10)
    kill_job(holder_id)
    return outcome or "granted"


def check_behavior(cluster: Cluster) -> Result:
    # The owner ID is derived from a kernel address, and each CPU has its own free list.
    os.sched_setaffinity(0, {max(os.sched_getaffinity(0))})
    return compare_values(["EAGAIN"] * ROUND_COUNT,
                          [run_round(cluster, f"file-{index}") for index in range(ROUND_COUNT)])


run_reproduction(check_behavior, "--shards", "1", "--metadata-servers", "1", "--data-servers", "1", "--data-replicas",
                 "1", "--lease", "30s")
