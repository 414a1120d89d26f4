#!/usr/bin/env python3
"""Step 5 of "Restore the metadata" is "Run `capfs fsck`, and remove the files that it reports".

One file was removed after the backup, and its chunks were collected. Correct: the report identifies that file by its
name or inode number. WITHOUT_TRIGGER=1 keeps the file, and fsck must then report nothing.
"""
import os

from harness import Result, require_condition, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, count_stored_chunks, restore_backup, run_administrator_command


def check_behavior(cluster):
    path = cluster.mounts[0] / "removed-image"
    write_synced(path, os.urandom(2 << 20))
    inode_number = path.stat().st_ino
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    if HAS_TRIGGER:
        path.unlink()
        require_condition(wait_until(lambda: count_stored_chunks(cluster) == 0, 30), "the chunks were not collected")
    restore_backup(cluster, backup_directory)
    result = run_administrator_command(cluster, "fsck", check=False)
    print(result.stdout, end="")
    if not HAS_TRIGGER:
        return Result(result.returncode == 0, "exit status 0", result.returncode)
    is_identified = any(path.name in line or ("inode" in line and str(inode_number) in line)
                        for line in result.stdout.splitlines() if not line.startswith("Checked"))
    return Result(is_identified, f"a report that names {path.name} or inode {inode_number}",
                  result.stdout.splitlines()[0])


run_reproduction(check_behavior, "--mounts", "1", "--garbage-retention", "1s")
