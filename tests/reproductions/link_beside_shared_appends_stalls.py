#!/usr/bin/env python3
# Expected failure: KB321 (race)
"""Two processes on each of two mounts append to one file, read it, and link, rename and unlink it. No fault.

Correct: no operation takes 3 s. WITHOUT_TRIGGER=1 omits the changes of names.
"""
import os
import random
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, run_reproduction, write_synced
from support_clients import HAS_TRIGGER

DURATION_SECONDS = 15
MAX_OPERATION_SECONDS = 3


def measure_max_latency(mount: Path, index: int) -> float:
    descriptor = os.open(mount / "file", os.O_RDWR | os.O_APPEND)

    def change_names() -> None:
        os.link(mount / "file", mount / str(index))
        os.rename(mount / str(index), mount / "directory" / str(index))
        os.unlink(mount / "directory" / str(index))

    operations = [lambda: os.write(descriptor, b"x" * 100), lambda: os.pread(descriptor, 1 << 20, 0),
                  (mount / "file").stat, *([change_names] if HAS_TRIGGER else [])]
    max_seconds = 0.0
    deadline = time.monotonic() + DURATION_SECONDS
    while (start_time := time.monotonic()) < deadline:
        random.choice(operations)()
        max_seconds = max(max_seconds, time.monotonic() - start_time)
    return round(max_seconds, 1)


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "file", b"c")
    (cluster.mounts[0] / "directory").mkdir()
    calls = [ChildCall(measure_max_latency, cluster.mounts[index % 2], index) for index in range(4)]
    outcomes = [call.wait_for_outcome(70) for call in calls]
    return Result(all(isinstance(outcome, float) and outcome < MAX_OPERATION_SECONDS for outcome in outcomes),
                  f"max_seconds below {MAX_OPERATION_SECONDS}", f"max_seconds={outcomes}")


run_reproduction(check_behavior)
