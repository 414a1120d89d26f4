#!/usr/bin/env python3
"""`umount` fails if the daemon ends without having committed its buffered writes.

A job writes a file while the data servers are stopped, and the daemon is killed while `umount` waits for it.
Correct: `umount` exits with a nonzero status. WITHOUT_TRIGGER=1 lets the servers continue instead, and expects 0.
"""
import os
import signal
import subprocess

from harness import (Cluster, Result, compare_values, get_outcome, list_mounts, require_condition, run_command,
                     run_reproduction, wait_until)
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER, list_process_names


def signal_data_servers(cluster: Cluster, signal_number: int) -> None:
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal_number)


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    run_command("mount", "-t", "capfs", "capfs", mount_point, "-o", f"_netdev,cluster={cluster.cluster_file}")
    try:
        # The first session of a file system needs a data server, and `mount` does not wait for it.
        os.listdir(mount_point)
        signal_data_servers(cluster, signal.SIGSTOP)
        (mount_point / "output").write_bytes(os.urandom(4 << 20))
        unmount = subprocess.Popen(["umount", mount_point])
        require_condition(wait_until(lambda: (mount_point, "fuseblk.capfs") not in list_mounts(), 60),
                          "umount has not removed the mount")
        if not HAS_TRIGGER:
            signal_data_servers(cluster, signal.SIGCONT)
            unmount.wait(60)
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)
        signal_data_servers(cluster, signal.SIGCONT)
    return compare_values({"umount has failed": HAS_TRIGGER}, {"umount has failed": unmount.wait(60) != 0})


run_reproduction(check_behavior, "--mounts", "0")
