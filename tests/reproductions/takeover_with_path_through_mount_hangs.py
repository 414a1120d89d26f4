#!/usr/bin/env python3
# Variant: CASE=symlink
"""J11, J12: an operator whose working directory is the mount point starts a takeover with `--cache-directory ../CACHE`.

With CASE=symlink, the path is absolute, and names a symbolic link on the mount.
Correct: the takeover succeeds, and the mount keeps working. WITHOUT_TRIGGER=1 uses absolute paths.
"""
import os
import subprocess

from harness import (MNT_DETACH, MNT_FORCE, ChildCall, Cluster, Result, compare_values, is_running, require_condition,
                     run_reproduction, unmount_path, wait_until, write_synced)
from support_operations import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("job", mount_point)
    require_condition(daemon, "the client has not mounted")
    write_synced(mount_point / "file", b"content")
    arguments = list(daemon.args)
    if HAS_TRIGGER and os.environ.get("CASE") == "symlink":
        (mount_point / "cache").symlink_to(arguments[-1])
        arguments[-1] = mount_point / "cache"
    elif HAS_TRIGGER:
        arguments[-1] = os.path.join("..", arguments[-1].name)
    with open(cluster.directory / "log" / "job.log", "a") as log_file:
        successor = subprocess.Popen([*arguments, "--takeover"], cwd=mount_point, stdout=log_file, stderr=log_file)
    wait_until(lambda: successor.poll() is not None or not is_running(daemon.pid), 60)
    content = ChildCall((mount_point / "file").read_bytes).wait_for_outcome(20)
    is_successor_running = successor.poll() is None
    unmount_path(mount_point, MNT_FORCE | MNT_DETACH)
    return compare_values((b"content", True), (content, is_successor_running))


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
