#!/usr/bin/env python3
"""O7, O24: step 5 of "Restore the metadata" removes the files that `capfs fsck` reports with missing chunks.

A tree was in the trash at the backup, and was purged before the restore. Another file, under a trash retention, was
truncated. The operator removes each reported path. Correct: each path exists, and `fsck` and `status` then succeed,
or `fsck` says that the remaining files are in the trash. WITHOUT_TRIGGER=1 uses no trash.
"""
import os
import re
import shutil

from harness import (CAPFS, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER, count_stored_chunks, restore_backup, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    for name in ("job", "logs"):
        (mount / name).mkdir()
        write_synced(mount / name / "output", os.urandom(1 << 20))
    if HAS_TRIGGER:
        run_command(CAPFS, "policy", "set", mount / "logs", "--trash-retention", "30d")
        run_command(CAPFS, "remove", mount / "job")
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    if HAS_TRIGGER:
        run_command(CAPFS, "trash", "purge", mount)
    else:
        shutil.rmtree(mount / "job")
    os.truncate(mount / "logs" / "output", 0)
    require_condition(wait_until(lambda: count_stored_chunks(cluster) == 0, 90), "the chunks were not collected")
    restore_backup(cluster, backup_directory)

    report = run_administrator_command(cluster, "fsck", check=False).stdout
    paths = set(re.findall(r'path="([^"]*)"', report))
    require_condition(paths, f"fsck reported no path: {report}")
    removals = {path: get_outcome(os.unlink, f"{mount}{path}") for path in paths}
    is_healthy = wait_until(cluster.is_healthy, 0 if any(removals.values()) else 45)
    report = run_administrator_command(cluster, "fsck", check=False).stdout
    print(report, end="")
    if "trash" in report:
        return Result(True, "a report that names the trash", report.splitlines()[0])
    return compare_values({"failed_removals": {}, "is_healthy": True},
                          {"failed_removals": {path: error for path, error in removals.items() if error},
                           "is_healthy": is_healthy})


run_reproduction(check_behavior, "--mounts", "1", "--lease", "2s", "--garbage-retention", "0s", timeout_seconds=300)
