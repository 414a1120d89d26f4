#!/usr/bin/env python3
"""After another mount's chmod 1777, a user who is not the owner sets a user. attribute of the directory.

Correct: EPERM. WITHOUT_TRIGGER=1 runs the chmod on the user's mount.
"""
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER

USER_ID = 1001


def check_behavior(cluster: Cluster) -> Result:
    (cluster.mounts[0] / "directory").mkdir()
    os.chmod(cluster.mounts[0] / "directory", 0o777)
    for _ in range(3):
        os.stat(cluster.mounts[1] / "directory")
        time.sleep(0.1)
    os.chmod(cluster.mounts[0 if HAS_TRIGGER else 1] / "directory", 0o1777)
    os.seteuid(USER_ID)
    outcome = get_outcome(os.setxattr, cluster.mounts[1] / "directory", "user.key", b"value")
    os.seteuid(0)
    return compare_values("EPERM", outcome or "ok")


run_reproduction(check_behavior, has_control=True)
