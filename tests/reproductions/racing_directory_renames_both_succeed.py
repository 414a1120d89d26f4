#!/usr/bin/env python3
"""Rename is atomic across mounts, also for a directory that keeps its parent. No fault.

Two workers claim each job directory with rename("JOB", "JOB.running"). Correct: at most one call returns 0.
Any error is correct. With WITHOUT_TRIGGER=1, both workers use the same mount.
"""
import multiprocessing
import os
import random
import time
from multiprocessing.synchronize import Barrier
from pathlib import Path

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction

JOB_COUNT = 600


def claim_jobs(directory: Path, barrier: Barrier) -> list[bool]:
    """Returns, for each job, whether its rename returned 0."""
    generator, results = random.Random(os.getpid()), []
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(generator.uniform(0, 0.004))
        results.append(get_outcome(os.rename, directory / str(index), directory / f"{index}.running") is None)
    return results


def check_behavior(cluster: Cluster) -> Result:
    for index in range(JOB_COUNT):
        (cluster.mounts[0] / "jobs" / str(index)).mkdir(parents=True)
    barrier = multiprocessing.Barrier(2)
    mounts = [cluster.mounts[0]] * 2 if os.environ.get("WITHOUT_TRIGGER") == "1" else cluster.mounts
    calls = [ChildCall(claim_jobs, mount / "jobs", barrier) for mount in mounts]
    results = [call.wait_for_outcome(80) for call in calls]
    require_condition(all(isinstance(result, list) for result in results), f"results={str(results)[:200]}")
    return compare_values({"claimed_twice": 0}, {"claimed_twice": sum(map(all, zip(*results)))})


run_reproduction(check_behavior, has_control=True)
