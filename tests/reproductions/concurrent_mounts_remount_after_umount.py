#!/usr/bin/env python3
"""A repeated `mount` starts no second daemon, and `umount` returns and leaves the directory unmounted.

Two `mount` commands for one mount point start together, without systemd, as from two jobs' start scripts.
Correct: one `umount` returns, and the file system is then not mounted. WITHOUT_TRIGGER=1 runs them in sequence.
"""
import os
import signal
import subprocess
import time

from harness import Result, get_outcome, is_serving, require_condition, run_command, run_reproduction
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER

ATTEMPT_COUNT = 5


def check_behavior(cluster):
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    command = ("mount", "-t", "capfs", "capfs", mount_point, "-o", f"_netdev,cluster={cluster.cluster_file}")
    try:
        for _ in range(ATTEMPT_COUNT):
            first = subprocess.Popen(command)
            if not HAS_TRIGGER:
                first.wait()
            exit_statuses = [subprocess.run(command).returncode, first.wait()]
            require_condition(is_serving(mount_point), f"nothing is mounted; exit_statuses={exit_statuses}")
            unmount_status = run_command("timeout", "10", "umount", mount_point, check=False).returncode
            time.sleep(1)
            if unmount_status != 0 or is_serving(mount_point):
                return Result(False, "umount exits with 0, and nothing is mounted",
                              f"mount exited with {exit_statuses}, umount with {unmount_status} (124 is a timeout), "
                              f"is_mounted={is_serving(mount_point)}")
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)
    return Result(True, "nothing is mounted", "nothing is mounted")


run_reproduction(check_behavior, "--mounts", "0")
