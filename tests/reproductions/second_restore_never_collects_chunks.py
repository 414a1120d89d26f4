#!/usr/bin/env python3
"""After step 6 of a restore, the chunks of files that the restore has undone are deleted.

The operator restores an older backup, a job writes a file, and the operator then restores a newer backup, which
step 6 allows for. Correct: after `collection resume`, the data servers store only the restored file's chunks.
WITHOUT_TRIGGER=1 restores the newer backup both times.
"""
import os
import time

from harness import Result, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, count_stored_chunks, restore_backup, run_administrator_command

BACKUP_INTERVAL_SECONDS = 30


def check_behavior(cluster):
    mount = cluster.mounts[0]
    older_backup, newer_backup = cluster.base_directory / "older", cluster.base_directory / "newer"
    write_synced(mount / "kept", os.urandom(1 << 20))
    live_count = count_stored_chunks(cluster)
    run_administrator_command(cluster, "backup", "create", older_backup)
    time.sleep(BACKUP_INTERVAL_SECONDS)
    run_administrator_command(cluster, "backup", "create", newer_backup)

    restore_backup(cluster, older_backup if HAS_TRIGGER else newer_backup)
    write_synced(mount / "undone", os.urandom(16 << 20))
    restore_backup(cluster, newer_backup)
    run_administrator_command(cluster, "collection", "resume")
    wait_until(lambda: count_stored_chunks(cluster) == live_count, 45)
    stored_count = count_stored_chunks(cluster)
    return Result(stored_count == live_count, f"{live_count} chunk replicas", f"{stored_count} chunk replicas")


run_reproduction(check_behavior, "--mounts", "1", "--garbage-retention", "1s")
