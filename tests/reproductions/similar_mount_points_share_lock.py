#!/usr/bin/env python3
"""Mount points whose names differ only in characters that a unit's name cannot have are independent.

Correct: `mount -t capfs` succeeds on each directory. WITHOUT_TRIGGER=1 uses ASCII letters.
"""
import os
import signal

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_points = [cluster.make_local_directory(name) for name in (("ä", "ö") if HAS_TRIGGER else ("a", "o"))]
    try:
        statuses = [run_command("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}",
                                check=False).returncode for mount_point in mount_points]
        statuses += [run_command("umount", mount_point, check=False).returncode for mount_point in mount_points]
    finally:
        for mount_point in mount_points:
            for process_id in list_daemons(mount_point):
                get_outcome(os.kill, process_id, signal.SIGKILL)
    return compare_values([0] * 4, statuses)


run_reproduction(check_behavior, "--mounts", "0")
