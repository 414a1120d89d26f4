#!/usr/bin/env python3
"""Two mounts claim each job with rename(). The callers are traced, or other processes poll the destination.

A job is a file with one or two links, or a directory.
Correct: at most one call for each job returns 0, and stat() fails only with ENOENT.
With WITHOUT_TRIGGER=1, both workers use the same mount.
"""
import collections
import multiprocessing
import os
import random
import time

from harness import LIBC, ChildCall, compare_values, get_outcome, require_condition, run_reproduction

JOB_COUNT = 400
PTRACE_TRACEME = 0


def rename_jobs(directory, separator, is_traced, barrier, current_index):
    if is_traced:
        require_condition(LIBC.ptrace(PTRACE_TRACEME, 0, None, None) == 0, "PTRACE_TRACEME failed")
    generator, outcomes = random.Random(os.getpid()), []
    for index in range(JOB_COUNT):
        barrier.wait()
        current_index.value = index
        time.sleep(generator.uniform(0, 0.004))
        outcomes.append(get_outcome(os.rename, directory / f"queue{separator}{index}",
                                    directory / f"running{separator}{index}") or "ok")
    current_index.value = JOB_COUNT
    return outcomes


def poll_destination(directory, separator, current_index):
    """Returns the number of errors other than ENOENT."""
    error_count = 0
    while (index := current_index.value) < JOB_COUNT:
        outcome = get_outcome(os.stat, directory / f"running{separator}{index}")
        error_count += isinstance(outcome, str) and outcome != "ENOENT"
        time.sleep(0.0002)
    return error_count


def create_file(path):
    path.write_text("job")


def create_linked_file(path):
    create_file(path)
    os.link(path, f"{path}.link")


def count_faults(cluster, name, separator, is_traced, create_job=create_file):
    (cluster.mounts[0] / name / "queue").mkdir(parents=True)
    (cluster.mounts[0] / name / "running").mkdir()
    for index in range(JOB_COUNT):
        create_job(cluster.mounts[0] / name / f"queue{separator}{index}")
    mounts = [cluster.mounts[0]] * 2 if os.environ.get("WITHOUT_TRIGGER") else cluster.mounts
    barrier, current_index = multiprocessing.Barrier(2), multiprocessing.RawValue("i", 0)
    pollers = [ChildCall(poll_destination, mount / name, separator, current_index) for mount in mounts if not is_traced]
    workers = [ChildCall(rename_jobs, mount / name, separator, is_traced, barrier, current_index) for mount in mounts]
    outcomes = [worker.wait_for_outcome(60) for worker in workers]
    require_condition(all(isinstance(outcome, list) for outcome in outcomes), f"outcomes={str(outcomes)[:200]}")
    pair_counts = collections.Counter(" ".join(sorted(pair)) for pair in zip(*outcomes))
    error_count = sum(poller.wait_for_outcome(10) for poller in pollers)
    print(f"{name}: {dict(pair_counts)}, stat errors: {error_count}")
    return pair_counts["ok ok"] + error_count


def check_behavior(cluster):
    cases = {"traced": ("/", True), "traced_in_one_directory": ("-", True),
             "polled": ("/", False), "polled_in_one_directory": ("-", False),
             "traced_hard_links": ("-", True, create_linked_file), "polled_directories": ("-", False, os.mkdir)}
    return compare_values(dict.fromkeys(cases, 0), {name: count_faults(cluster, name, *case) for name, case in cases.items()})


run_reproduction(check_behavior, has_control=True)
