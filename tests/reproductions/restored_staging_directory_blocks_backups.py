#!/usr/bin/env python3
"""KB825: a rebuilt cluster takes backups once its restore of `/` has finished (docs/backup.md, Create; A1, A15).

The last backup of the lost cluster was taken while an operator restored one top-level directory under a new name.
With WITHOUT_TRIGGER=1, that restore has finished before the backup.
"""
import os
import shutil
import subprocess

from harness import (CAPFS, Result, describe_exit, require_condition, run_command, run_reproduction, wait_until,
                     write_synced)
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    mount = cluster.mounts[0]
    target = cluster.base_directory / "backup"
    (mount / "images").mkdir()
    write_synced(mount / "images/base", os.urandom(6 << 20))
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    restore = subprocess.Popen([CAPFS, "backup", "restore", target, "--path", "/images", "--to", "/images-restored",
                                "--rate-limit", "1MB", "--cluster", cluster.cluster_file], stderr=subprocess.DEVNULL)
    require_condition(wait_until(lambda: len(os.listdir(mount)) == 2), "the restore has created no directory")
    if not HAS_TRIGGER:
        restore.wait()
    run_administrator_command(cluster, "backup", "create", target, "--with-data")
    require_condition(restore.wait() == 0, "the restore of /images has failed")

    run_command(CAPFS, "dev", "down", cluster.directory)
    shutil.rmtree(cluster.directory / "state")
    run_command(CAPFS, "dev", "up", cluster.directory)
    run_administrator_command(cluster, "backup", "restore", target)
    backup = run_administrator_command(cluster, "backup", "create", target, "--with-data", check=False)
    print(backup.stdout, end="")
    return Result(backup.returncode == 0, "ok", describe_exit(backup))


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
