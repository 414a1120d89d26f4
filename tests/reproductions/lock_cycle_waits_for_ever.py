#!/usr/bin/env python3
# Expected failure: KB30
"""Two processes each hold one record lock, and wait for the other's.

Correct: one F_SETLKW fails with EDEADLK, as on a local file system, and the other then succeeds.
With WITHOUT_TRIGGER=1, the second process waits for a free byte.
"""
import fcntl
import multiprocessing
import os
from pathlib import Path

from harness import TIMED_OUT, ChildCall, Cluster, Result, require_condition, run_reproduction
from support_clients import HAS_TRIGGER

TIMEOUT_SECONDS = 5


def check_behavior(cluster: Cluster) -> Result:
    barrier = multiprocessing.Barrier(3)

    def lock_bytes(path: Path, first_offset: int, second_offset: int) -> str:
        descriptor = os.open(path, os.O_RDWR)
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, first_offset)
        barrier.wait()
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 1, second_offset)
        return "ok"

    (cluster.mounts[0] / "file").touch()
    calls = [ChildCall(lock_bytes, cluster.mounts[0] / "file", 0, 2),
             ChildCall(lock_bytes, cluster.mounts[1] / "file", 2, 0 if HAS_TRIGGER else 4)]
    barrier.wait(120)
    outcomes = [call.wait_for_outcome(TIMEOUT_SECONDS) for call in calls]
    require_condition(set(outcomes) <= {"ok", "EDEADLK", "EDEADLOCK", TIMED_OUT}, f"outcomes={outcomes}")
    return Result(TIMED_OUT not in outcomes, f"both calls return within {TIMEOUT_SECONDS} s", outcomes)


run_reproduction(check_behavior, "--shards", "1", has_control=True)
