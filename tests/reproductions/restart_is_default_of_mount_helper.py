#!/usr/bin/env python3
"""A mount from `mount -t capfs` replaces its crashed daemon.

Correct: a descriptor keeps working, and `umount` commits the next daemon's writes and ends all processes.
"""
import os
import signal
from pathlib import Path

from harness import (Cluster, Result, compare_values, describe_exit, get_outcome, run_command, run_reproduction,
                     wait_until, write_synced)
from support_mount_helper import install_mount_helper, list_daemons


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    run_command("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}")
    try:
        write_synced(mount_point / "input", b"content")
        descriptor = os.open(mount_point / "input", os.O_RDONLY)
        [daemon_id] = [process_id for process_id in list_daemons(mount_point)
                       if Path(f"/proc/{process_id}/comm").read_text() == "capfs\n"]
        os.kill(daemon_id, signal.SIGKILL)
        wait_until(lambda: daemon_id not in list_daemons(mount_point))
        actual: dict[str, object] = {"read": get_outcome(os.pread, descriptor, 7, 0)}
        os.close(descriptor)
        get_outcome((mount_point / "output").write_bytes, b"output")
        actual["umount"] = describe_exit(run_command("umount", mount_point, check=False))
        actual["output"] = get_outcome((cluster.mounts[0] / "output").read_bytes)
        actual["exit"] = wait_until(lambda: not list_daemons(mount_point))
        return compare_values({"read": b"content", "umount": "ok", "output": b"output", "exit": True}, actual)
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGKILL)


run_reproduction(check_behavior, "--mounts", "1")
