#!/usr/bin/env python3
"""`umount MOUNT_POINT OVERLAY` returns, although the overlay has the mount as its lower layer.

Correct: the command ends with any status. WITHOUT_TRIGGER=1 reverses the arguments.
"""
import os
import signal
import subprocess

from harness import TIMED_OUT, Cluster, Result, get_outcome, run_command, run_reproduction
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER

TIMEOUT_SECONDS = 20


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    run_command("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}")
    try:
        (mount_point / "job").mkdir()
        overlay = cluster.mount_overlay("container", mount_point / "job")
        process = subprocess.Popen(["umount", *[mount_point, overlay][::1 if HAS_TRIGGER else -1]])
        try:
            outcome = f"exit {process.wait(TIMEOUT_SECONDS)}"
        except subprocess.TimeoutExpired:
            outcome = TIMED_OUT
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)
    return Result(outcome != TIMED_OUT, f"an exit within {TIMEOUT_SECONDS} s", outcome)


run_reproduction(check_behavior, "--mounts", "1")
