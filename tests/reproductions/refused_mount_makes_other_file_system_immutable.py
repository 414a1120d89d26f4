#!/usr/bin/env python3
"""A mount point with another file system is refused; only the directory below a capfs mount is immutable.

The operator runs `mount -t capfs` on a directory where another file system is mounted, such as a data server's disk.
Correct: the command fails, and files can still be created in that file system. WITHOUT_TRIGGER=1 runs `capfs mount`.
"""
from harness import CAPFS, Result, get_outcome, require_condition, run_command, run_reproduction
from support_mount_helper import install_mount_helper
from support_operations import HAS_TRIGGER


def check_behavior(cluster):
    install_mount_helper(cluster)
    mount_point = cluster.make_local_directory("other")
    run_command("mount", "-t", "tmpfs", "tmpfs", mount_point)
    if HAS_TRIGGER:
        command = ("mount", "-t", "capfs", "capfs", mount_point, "-o", f"cluster={cluster.cluster_file}")
    else:
        command = (CAPFS, "mount", mount_point, "--cluster", cluster.cluster_file, "--cache-directory",
                   cluster.base_directory / "cache")
    result = run_command(*command, check=False, timeout=30)
    print(result.stdout, end="")
    require_condition(result.returncode != 0, "the mount was not refused")
    outcome = get_outcome((mount_point / "file").touch) or "ok"
    return Result(outcome == "ok", "a create succeeds after the refusal", outcome)


run_reproduction(check_behavior, "--mounts", "0")
