#!/usr/bin/env python3
"""Rename is atomic across mounts, and one that has returned 0 has taken effect. No fault.

- claim: two workers claim each job with rename("queue/JOB", "running/JOB"). Correct: at most one call returns 0.
- exchange: both workers exchange the same two names. Correct: the names are exchanged afterwards if, and only if,
  exactly one call returned 0.
Any error is correct. With WITHOUT_TRIGGER=1, both workers use the same mount.
"""
import collections
import multiprocessing
import os
import random
import time

from harness import LIBC, ChildCall, compare_values, require_condition, run_reproduction

JOB_COUNT = 600
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def rename_jobs(mount, barrier, name, flags):
    """Returns, for each job, whether its rename returned 0."""
    generator, results = random.Random(os.getpid()), []
    for index in range(JOB_COUNT):
        barrier.wait()
        time.sleep(generator.uniform(0, 0.004))
        results.append(LIBC.renameat2(AT_FDCWD, bytes(mount / name / "queue" / str(index)),
                                      AT_FDCWD, bytes(mount / name / "running" / str(index)), flags) == 0)
    return results


def count_wrong_jobs(cluster, name, flags):
    directory = cluster.mounts[0] / name
    for subdirectory in ("queue", "running"):
        (directory / subdirectory).mkdir(parents=True)
        for index in range(JOB_COUNT) if flags or subdirectory == "queue" else ():
            (directory / subdirectory / str(index)).write_text(subdirectory)
    barrier = multiprocessing.Barrier(2)
    mounts = [cluster.mounts[0]] * 2 if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts
    results = [call.wait_for_outcome(80) for call in [ChildCall(rename_jobs, mount, barrier, name, flags) for mount in mounts]]
    require_condition(all(isinstance(result, list) for result in results), f"results={str(results)[:200]}")
    success_counts = [sum(pair) for pair in zip(*results)]
    print(f"{name}: jobs by number of successful calls: {dict(collections.Counter(success_counts))}")
    if not flags:
        return success_counts.count(2)
    return sum(((directory / "running" / str(index)).read_text() == "queue") != (count == 1) for index, count in enumerate(success_counts))


def check_behavior(cluster):
    return compare_values({"claim": 0, "exchange": 0}, {"claim": count_wrong_jobs(cluster, "claim", 0),
                                                        "exchange": count_wrong_jobs(cluster, "exchange", RENAME_EXCHANGE)})


run_reproduction(check_behavior, has_control=True)
