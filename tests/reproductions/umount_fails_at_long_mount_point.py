#!/usr/bin/env python3
"""`mount -t capfs` and `umount` succeed at mount points whose names in /run/capfs would exceed 255 bytes.

With WITHOUT_TRIGGER=1, the paths have 200 bytes.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_exit, get_outcome, run_command, run_reproduction
from support_clients import HAS_TRIGGER
from support_mount_helper import install_mount_helper, list_daemons

# The length of the path without its first slash, and with each hyphen counted twice.
NAME_LENGTHS = (242, 300) if HAS_TRIGGER else (200,)


def mount_and_unmount(cluster: Cluster, name_length: int) -> tuple[str, str]:
    parent = cluster.make_local_directory(str(name_length).ljust(60, "p"))
    mount_point = parent / ("m" * (name_length - len(str(parent).replace("-", "--"))))
    mount_point.mkdir()
    try:
        mount = run_command("mount", "-t", "capfs", "capfs", mount_point, "-o",
                            f"_netdev,cluster={cluster.cluster_file}", check=False)
        get_outcome(os.listdir, mount_point)
        return describe_exit(mount), describe_exit(run_command("umount", mount_point, check=False))
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    return compare_values({length: ("ok", "ok") for length in NAME_LENGTHS},
                          {length: mount_and_unmount(cluster, length) for length in NAME_LENGTHS})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0")
