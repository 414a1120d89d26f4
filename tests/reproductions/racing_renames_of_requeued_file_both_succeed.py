#!/usr/bin/env python3
"""Rename is atomic across mounts, also for a file that both have seen under the destination's name. No fault.

A scheduler on a third mount renames each job to "JOB.running" and back. The two workers stat() it under both names,
and then claim it with rename("JOB", "JOB.running"). Correct: at most one call returns 0. Any error is correct.
With WITHOUT_TRIGGER=1, the workers do not stat() "JOB.running".
"""
import multiprocessing
import os
import random
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"
JOB_COUNT = 600


def claim_jobs(mount: Path, barrier: Barrier) -> list[bool]:
    """Returns, for each job, whether its rename returned 0."""
    generator, results = random.Random(os.getpid()), []
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(generator.uniform(0, 0.004))
        results.append(get_outcome(os.rename, mount / str(index), mount / f"{index}.running") is None)
    return results


def check_behavior(cluster: Cluster) -> Result:
    scheduler_mount = cluster.directory / "mnt" / "2"
    for index in range(JOB_COUNT):
        queued_name, running_name = str(index), f"{index}.running"
        (scheduler_mount / queued_name).touch()
        for mount in cluster.mounts:
            (mount / queued_name).stat()
        os.rename(scheduler_mount / queued_name, scheduler_mount / running_name)
        for mount in cluster.mounts if HAS_TRIGGER else ():
            (mount / running_name).stat()
        os.rename(scheduler_mount / running_name, scheduler_mount / queued_name)
    barrier = multiprocessing.Barrier(2)
    calls = [ChildCall(claim_jobs, mount, barrier) for mount in cluster.mounts]
    results = [call.wait_for_outcome(80) for call in calls]
    require_condition(all(isinstance(result, list) for result in results), f"results={str(results)[:200]}")
    return compare_values({"claimed_twice": 0}, {"claimed_twice": sum(map(all, zip(*results)))})


run_reproduction(check_behavior, "--mounts", "3")
