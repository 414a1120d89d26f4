#!/usr/bin/env python3
"""Two mounts exchange the same two sibling directories at once. No fault.

Correct: both calls succeed, and each name then has its original directory. WITHOUT_TRIGGER=1 uses one mount.
"""
import ctypes
import multiprocessing
import os
import random
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from harness import LIBC, ChildCall, Cluster, Result, compare_values, run_reproduction
from support_operations import HAS_TRIGGER

PAIR_COUNT = 40
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange_pairs(mount: Path, barrier: Barrier) -> list[int]:
    """Returns the error numbers of the failed calls."""
    generator, error_numbers = random.Random(os.getpid()), []
    for index in range(PAIR_COUNT):
        barrier.wait()
        time.sleep(generator.uniform(0, 0.004))
        left_path, right_path = (bytes(mount / f"{side}-{index}") for side in ("left", "right"))
        if LIBC.renameat2(AT_FDCWD, left_path, AT_FDCWD, right_path, RENAME_EXCHANGE) != 0:
            error_numbers.append(ctypes.get_errno())
    return error_numbers


def check_behavior(cluster: Cluster) -> Result:
    for index in range(PAIR_COUNT):
        for side in ("left", "right"):
            (cluster.mounts[0] / f"{side}-{index}" / side).mkdir(parents=True)
    barrier = multiprocessing.Barrier(2)
    mounts = cluster.mounts if HAS_TRIGGER else [cluster.mounts[0]] * 2
    calls = [ChildCall(exchange_pairs, mount, barrier) for mount in mounts]
    errors = [call.wait_for_outcome(150) for call in calls]
    exchanged_count = sum(os.listdir(mount / f"left-{index}") != ["left"] for index in range(PAIR_COUNT) for mount in mounts)
    return compare_values({"errors": [[], []], "exchanged_count": 0}, {"errors": errors, "exchanged_count": exchanged_count})


run_reproduction(check_behavior, "--shards", "1", timeout_seconds=200)
