#!/usr/bin/env python3
"""`mount -t capfs` mounts on a free directory, although the mount table lists a covered dead mount with the same path.

The daemon is killed, a tmpfs is mounted on the parent of its mount point, and the directory is created again.
Correct: `mount` exits with 0 and the directory is served. WITHOUT_TRIGGER=1 omits the tmpfs.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_exit, get_outcome, list_processes, run_command, run_reproduction, wait_until
from support_clients import HAS_TRIGGER
from support_mount_helper import install_mount_helper, list_daemons


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("parent") / "mount"
    mount_point.mkdir()
    command = ("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}")
    try:
        run_command(*command)
        process_ids = list_daemons(mount_point)
        for process_id, parent_id, _ in list_processes():
            if process_id in process_ids and parent_id not in process_ids:
                os.kill(process_id, signal.SIGKILL)
        wait_until(lambda: not list_daemons(mount_point))
        if HAS_TRIGGER:
            run_command("mount", "-t", "tmpfs", "tmpfs", mount_point.parent)
            mount_point.mkdir()
        outcome = describe_exit(run_command(*command, check=False))
        return compare_values(("ok", True), (outcome, mount_point.is_mount()))
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0")
