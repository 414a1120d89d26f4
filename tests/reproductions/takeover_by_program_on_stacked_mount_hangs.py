#!/usr/bin/env python3
"""J11, J12: `capfs mount --takeover` is started from an overlayfs whose lower layer is on that mount.

Correct: the takeover succeeds or is refused, and the mount keeps working. WITHOUT_TRIGGER=1 uses a local lower layer.
"""
import shutil
import subprocess

from harness import (CAPFS, MNT_DETACH, MNT_FORCE, ChildCall, Cluster, Result, compare_values, is_running,
                     require_condition, run_reproduction, unmount_path, wait_until, write_synced)
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("job", mount_point)
    require_condition(daemon, "the client has not mounted")
    write_synced(mount_point / "file", b"content")
    lower_directory = (mount_point if HAS_TRIGGER else cluster.base_directory) / "tools"
    lower_directory.mkdir()
    shutil.copy(CAPFS, lower_directory / "capfs")
    program = cluster.mount_overlay("tools", lower_directory) / "capfs"
    with open(cluster.directory / "log" / "job.log", "a") as log_file:
        successor = subprocess.Popen([program, *daemon.args[1:], "--takeover"], stdout=log_file, stderr=log_file)
    wait_until(lambda: successor.poll() is not None or not is_running(daemon.pid), 60)
    content = ChildCall((mount_point / "file").read_bytes).wait_for_outcome(20)
    unmount_path(mount_point, MNT_FORCE | MNT_DETACH)
    return compare_values(b"content", content)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
