#!/usr/bin/env python3
"""After a restore, no inode, session or chunk ID is used again.

A shard is added after a backup. The operator restores with the cluster.toml that was kept with the backup, so the
data servers refuse the restore for its shard count, and then raises the count with `set-shards`.
Correct: a new directory on that shard has a new inode number, or a command is refused, or the data servers stay down.
WITHOUT_TRIGGER=1 restores with the present shard count.
"""
import os
import time

from harness import Result, run_reproduction, wait_until, write_synced
from support_operations import (HAS_TRIGGER, make_directory_on_shard, reset_metadata_servers, restart_after_restore,
                                run_administrator_command)

EXPECTED = "a new inode number, or a refusal"


def add_shard(cluster):
    result = run_administrator_command(cluster, "set-shards", "--count", "2", "--wait", check=False)
    time.sleep(5)  # The mount learns of the new shard with a lease renewal.
    return result.returncode == 0


def check_behavior(cluster):
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    add_shard(cluster)
    old_directory = make_directory_on_shard(cluster.mounts[0], "old", 1)
    write_synced(old_directory / "file", os.urandom(2 << 20))
    old_inode_number = old_directory.stat().st_ino
    time.sleep(3)  # The data servers bind their disks to the shard.
    if not HAS_TRIGGER:
        cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)

    reset_metadata_servers(cluster)
    if run_administrator_command(cluster, "backup", "restore", backup_directory, check=False).returncode:
        return Result(True, EXPECTED, "the restore was refused")
    restart_after_restore(cluster)
    if not add_shard(cluster) or not wait_until(cluster.is_healthy, 20):
        return Result(True, EXPECTED, "set-shards or the data servers refused")
    new_inode_number = make_directory_on_shard(cluster.mounts[0], "new", 1).stat().st_ino
    return Result(new_inode_number != old_inode_number, EXPECTED,
                  f"inode {new_inode_number} after the restore, and {old_inode_number} before it")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
