#!/usr/bin/env python3
"""A refused append of one hidden caller does not cancel another process's truncation.

The daemon has its own PID namespace, so every request has pid=0. A job's append is refused with EBUSY, because mount 0
has appended since its open. Another job then empties the file with O_TRUNC and syncs it.
Correct: the file is empty, or the open fails.
WITHOUT_TRIGGER=1 leaves the refused append out.
"""
import os
import subprocess

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, get_outcome, is_serving, require_condition,
                     run_reproduction, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "log", b"")
    mount_point = cluster.make_local_directory("mount")
    container = subprocess.Popen(
        ["unshare", "--pid", "--fork", "--kill-child", CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file,
         "--cache-directory", cluster.base_directory / "cache", "--allow-stale-end-of-file"])
    try:
        require_condition(wait_until(lambda: is_serving(mount_point)), "no mount within 20 s")
        appender = os.open(mount_point / "log", os.O_WRONLY | os.O_APPEND)
        # The daemon follows the first few changes of the size for an idle appender.
        for _ in range(8):
            write_synced(cluster.mounts[0] / "log", b"old record\n", os.O_APPEND)
        if HAS_TRIGGER:
            print(f"append: {get_outcome(os.write, appender, b'record')}")
        outcome = ChildCall(write_synced, mount_point / "log", b"", os.O_TRUNC).wait_for_outcome(20)
    finally:
        container.kill()
    if outcome is not None:
        return Result(True, "an error or an empty file", outcome)
    return compare_values(b"", (cluster.mounts[0] / "log").read_bytes())


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", "2s")
