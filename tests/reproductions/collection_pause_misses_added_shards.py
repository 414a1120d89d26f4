#!/usr/bin/env python3
"""No chunk is collected after `collection pause` until `collection resume`, also if shards are added.

The operator pauses the collection, adds a shard, and makes a backup. A file on the new shard is removed, and the
backup is restored. Correct: the restored file is intact, or `set-shards` is refused during the pause.
WITHOUT_TRIGGER=1 adds the shard before the pause.
"""
import os
import time

from harness import Result, describe_content, run_reproduction, write_synced
from support_operations import (HAS_TRIGGER, count_stored_chunks, make_directory_on_shard, query_json, restore_backup,
                                run_administrator_command)

CONTENT = os.urandom(8 << 20)


def check_behavior(cluster):
    if HAS_TRIGGER:
        run_administrator_command(cluster, "collection", "pause")
    if run_administrator_command(cluster, "set-shards", "--count", "2", "--wait", check=not HAS_TRIGGER).returncode:
        return Result(True, "an intact file, or a refusal", "set-shards was refused")
    if not HAS_TRIGGER:
        run_administrator_command(cluster, "collection", "pause")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    time.sleep(5)  # The mount learns of the new shard with a lease renewal.
    path = make_directory_on_shard(cluster.mounts[0], "directory", 1) / "image"
    write_synced(path, CONTENT)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    paused_count = count_stored_chunks(cluster)
    path.unlink()
    time.sleep(12)
    final_count = count_stored_chunks(cluster)
    is_reported_paused = query_json(cluster, "status")["is_collection_paused"]
    restore_backup(cluster, backup_directory)
    state = describe_content(path, CONTENT)
    return Result(final_count == paused_count and state == "intact", f"{paused_count} chunk replicas and an intact file",
                  f"{final_count} chunk replicas with is_collection_paused={is_reported_paused}, "
                  f"and the restored file is {state}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", "--garbage-retention", "2s")
