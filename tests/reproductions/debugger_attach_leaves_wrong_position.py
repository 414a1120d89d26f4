#!/usr/bin/env python3
"""A debugger attaches to a job during a contended append on a descriptor that another process shares.

Correct: after each successful append, the position is the end of the file. WITHOUT_TRIGGER=1 omits the debugger.
"""
import os
import random
import time

from harness import LIBC, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction
from support_clients import HAS_TRIGGER

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
DURATION_SECONDS = 15


def append_until_wrong_position(descriptor: int, remote_descriptor: int) -> int:
    """Returns the difference between the last position and the size."""
    size = 0
    deadline = time.monotonic() + DURATION_SECONDS
    while time.monotonic() < deadline:
        size += get_outcome(os.write, remote_descriptor, b"r") == 1
        if get_outcome(os.write, descriptor, b"a") == 1:
            size += 1
            if difference := os.lseek(descriptor, 0, os.SEEK_CUR) - size:
                return difference
    return 0


def check_behavior(cluster: Cluster) -> Result:
    job = ChildCall(append_until_wrong_position,
                    *(os.open(path / "log", os.O_WRONLY | os.O_APPEND | os.O_CREAT) for path in cluster.mounts))
    while HAS_TRIGGER and not job.receiver.poll(random.uniform(0, 0.01)):
        if LIBC.ptrace(PTRACE_SEIZE, job.process_id, None, None) == 0:
            time.sleep(random.uniform(0, 0.01))
            LIBC.ptrace(PTRACE_INTERRUPT, job.process_id, None, None)
            os.waitpid(job.process_id, 0)
            LIBC.ptrace(PTRACE_DETACH, job.process_id, None, None)
    difference = job.wait_for_outcome(DURATION_SECONDS + 60)
    require_condition(isinstance(difference, int), f"the job ended with outcome={difference}")
    return compare_values("position - size = 0", f"position - size = {difference}")


run_reproduction(check_behavior, "--shards", "1")
