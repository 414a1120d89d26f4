#!/usr/bin/env python3
# Expected failure: KB90
"""A process that holds a write lease (F_SETLEASE) can read its own file through a mapping.

No other application opens the file. Correct: F_SETLEASE fails, or the load returns the file's byte within 10 s.
WITHOUT_TRIGGER=1 takes no lease.
"""
import fcntl
import mmap
import os

from harness import ChildCall, compare_values, get_outcome, run_reproduction

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def load_under_lease(path):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(descriptor, b"x")
    if HAS_TRIGGER:
        get_outcome(fcntl.fcntl, descriptor, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    return mmap.mmap(descriptor, 0)[:]


def check_behavior(cluster):
    return compare_values(b"x", ChildCall(load_under_lease, cluster.mounts[0] / "file").wait_for_outcome(10))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", has_control=True)
