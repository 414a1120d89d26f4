#!/usr/bin/env python3
"""A user with write permission can fallocate() another user's set-ID file, also while another mount clears the bit.

An ordinary user calls fallocate() on each of root's files with mode 2777 from two mounts at once.
Correct: every call succeeds. With WITHOUT_TRIGGER=1, the mode is 777.
"""
import collections
import multiprocessing
import os
import random
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction

FILE_COUNT = 500
USER_ID = 1001


def allocate_files(directory: Path, barrier: Barrier) -> list[str]:
    """Returns the errno names of the failed calls."""
    os.setgid(USER_ID)
    os.setuid(USER_ID)
    generator, outcomes = random.Random(os.getpid()), []
    for index in range(FILE_COUNT):
        descriptor = os.open(directory / str(index), os.O_WRONLY)
        barrier.wait()
        time.sleep(generator.uniform(0, 0.002))
        outcomes.append(get_outcome(os.posix_fallocate, descriptor, 0, 4096))
        os.close(descriptor)
    return [outcome for outcome in outcomes if outcome is not None]


def check_behavior(cluster: Cluster) -> Result:
    for index in range(FILE_COUNT):
        path = cluster.mounts[0] / str(index)
        path.touch()
        path.chmod(0o777 if os.environ.get("WITHOUT_TRIGGER") == "1" else 0o2777)
    barrier = multiprocessing.Barrier(2)
    calls = [ChildCall(allocate_files, mount, barrier) for mount in cluster.mounts]
    results = [call.wait_for_outcome(80) for call in calls]
    require_condition(all(isinstance(result, list) for result in results), f"results={str(results)[:200]}")
    return compare_values({}, dict(collections.Counter(results[0] + results[1])))


run_reproduction(check_behavior, has_control=True)
