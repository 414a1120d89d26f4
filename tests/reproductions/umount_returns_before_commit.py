#!/usr/bin/env python3
"""`umount` returns after the daemon has committed its buffered writes and exited.

The file system is mounted as in the SYNOPSIS of mount.capfs(8), without `_netdev`. A job writes a file while the data
servers stall for 3 s. As soon as `umount` has returned 0, the worker stops: its remaining daemon is killed.
Correct: no daemon remains after `umount`, and another mount reads the file. WITHOUT_TRIGGER=1 adds `_netdev`.
"""
import os
import signal
import threading

from harness import Result, describe_content, get_outcome, run_command, run_reproduction
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER, list_process_names

CONTENT = os.urandom(20 << 20)
STALL_SECONDS = 3


def signal_data_servers(cluster, signal_number):
    for name in list_process_names(cluster, "data"):
        cluster.send_signal(name, signal_number)


def check_behavior(cluster):
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    run_command("mount", "-t", "capfs", "capfs", mount_point, "-o",
                f"cluster={cluster.cluster_file}" + ("" if HAS_TRIGGER else ",_netdev"))
    try:
        signal_data_servers(cluster, signal.SIGSTOP)
        resumption = threading.Timer(STALL_SECONDS, signal_data_servers, (cluster, signal.SIGCONT))
        resumption.start()
        (mount_point / "output").write_bytes(CONTENT)
        run_command("umount", mount_point, timeout=60)
    finally:
        daemon_ids = list_daemons(mount_point)
        for process_id in daemon_ids:
            get_outcome(os.kill, process_id, signal.SIGKILL)
    resumption.join()
    state = describe_content(cluster.mounts[0] / "output", CONTENT)
    return Result(not daemon_ids and state == "intact", "no daemon after umount, and an intact file",
                  f"{len(daemon_ids)} daemon processes after umount, and the file is {state}")


run_reproduction(check_behavior, "--mounts", "1")
