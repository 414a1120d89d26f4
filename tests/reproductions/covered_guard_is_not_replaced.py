#!/usr/bin/env python3
"""After the daemon ends, no call reaches the local directory, also if an earlier guard mount is covered.

A client mounts on disk/mount and ends, which leaves its guard. A scratch file system is then mounted on disk, and the
client mounts on the new disk/mount and ends again.
Correct: a create below the mount point fails, or the second mount is refused.
WITHOUT_TRIGGER=1 leaves the first mount out.
"""
import os
from pathlib import Path

from harness import (Cluster, Result, compare_values, get_outcome, list_mounts, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def mount_and_stop(cluster: Cluster, mount_point: Path) -> bool:
    """Returns whether the client has mounted."""
    mount_point.mkdir()
    client = cluster.start_mount("worker", mount_point)
    if client:
        # start_mount() also takes a covered guard for a mount.
        require_condition(wait_until(lambda: (mount_point, "fuseblk.capfs") in list_mounts(), 60), "no mount in 60 s")
        client.terminate()
        client.wait(20)
    return client is not None


def check_behavior(cluster: Cluster) -> Result:
    disk = cluster.make_local_directory("disk")
    if HAS_TRIGGER:
        require_condition(mount_and_stop(cluster, disk / "mount"), "the first mount has failed")
    run_command("mount", "-t", "tmpfs", "tmpfs", disk)
    if not mount_and_stop(cluster, disk / "mount"):
        return Result(True, "a refusal or an error", "a refusal")
    outcome = get_outcome(write_synced, disk / "mount" / "output", b"result")
    return compare_values("an error", "an error" if outcome else "written to the local directory")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
