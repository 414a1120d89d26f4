#!/usr/bin/env python3
"""J11, J12: a process whose hard limit is 1,024 descriptors takes over a mount with 2,000 cached names.

Correct: the takeover succeeds or is refused, and the mount keeps working. WITHOUT_TRIGGER=1 uses a limit of 8,192.
"""
import os
import subprocess
import time

from harness import (MNT_DETACH, MNT_FORCE, ChildCall, Cluster, Result, compare_values, is_running, require_condition,
                     run_reproduction, unmount_path, wait_until)
from support_operations import HAS_TRIGGER
from support_spooling import read_metric

NAME_COUNT = 2000


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("mount")
    daemon = cluster.start_mount("job", mount_point)
    require_condition(daemon, "the client has not mounted")
    paths = [mount_point / str(index) for index in range(NAME_COUNT)]
    for path in paths:
        path.symlink_to("target")
    require_condition(wait_until(lambda: all(map(os.lstat, paths)) and
                                 read_metric(mount_point, "capfs_fuse_entries") >= NAME_COUNT, 60), "the names are not cached")
    time.sleep(2)
    all(map(os.lstat, paths))
    with open(cluster.directory / "log" / "job.log", "a") as log_file:
        successor = subprocess.Popen(["prlimit", f"--nofile={1024 if HAS_TRIGGER else 8192}", *daemon.args, "--takeover"],
                                     stdout=log_file, stderr=log_file)
    wait_until(lambda: successor.poll() is not None or not is_running(daemon.pid), 90)
    time.sleep(2)
    target = ChildCall(os.readlink, paths[0]).wait_for_outcome(30)
    unmount_path(mount_point, MNT_FORCE | MNT_DETACH)
    return compare_values("target", target)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", timeout_seconds=400)
