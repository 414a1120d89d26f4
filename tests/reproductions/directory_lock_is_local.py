#!/usr/bin/env python3
# Expected failure: KB11
"""An exclusive flock on a directory excludes other mounts.

Correct: the second lock fails with EAGAIN. WITHOUT_TRIGGER=1 locks a regular file.
"""
import fcntl
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_clients import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "lock"
    path.mkdir() if HAS_TRIGGER else path.touch()
    first, second = (os.open(mount_point / "lock", os.O_RDONLY) for mount_point in cluster.mounts)
    fcntl.flock(first, fcntl.LOCK_EX)
    return compare_values("EAGAIN", get_outcome(fcntl.flock, second, fcntl.LOCK_EX | fcntl.LOCK_NB) or "ok")


run_reproduction(check_behavior, "--shards", "1", has_control=True)
