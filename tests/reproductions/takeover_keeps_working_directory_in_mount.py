#!/usr/bin/env python3
# Expected failure: KB633
"""K6, J11: an operator runs `mount -o takeover` with a working directory on the mount, without systemd, and leaves it.

Correct: a later `umount` succeeds, and the daemon exits. WITHOUT_TRIGGER=1 runs the command in /.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_exit, get_outcome, run_command, run_reproduction, wait_until
from support_mount_helper import install_mount_helper, list_daemons
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("mount")
    command = ["mount", "-t", "capfs", "capfs", mount_point, "-o"]
    try:
        run_command(*command, f"cluster={cluster.cluster_file}")
        run_command(*command, f"cluster={cluster.cluster_file},takeover", cwd=mount_point if HAS_TRIGGER else "/")
        actual: dict[str, object] = {"umount": describe_exit(run_command("umount", mount_point, check=False))}
        if actual["umount"] != "ok":
            run_command("umount", "--lazy", mount_point)
        actual["has_exited"] = wait_until(lambda: not list_daemons(mount_point), 20)
        actual["next_mount"] = describe_exit(run_command(*command, f"cluster={cluster.cluster_file}", check=False))
        return compare_values({"umount": "ok", "has_exited": True, "next_mount": "ok"}, actual)
    finally:
        for process_id in list_daemons(mount_point):
            get_outcome(os.kill, process_id, signal.SIGTERM)
        wait_until(lambda: not list_daemons(mount_point))


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
