#!/usr/bin/env python3
"""No chunk is collected after `collection pause` until `collection resume`.

After a backup, a file is removed by mistake. The operator runs `collection pause` within --garbage-retention, while
the data servers still store all its chunks, and restores the backup later.
Correct: the chunk count does not fall after the command has returned, and the restored file is intact.
WITHOUT_TRIGGER=1 pauses before the removal. The disk of the cluster needs more than 4 GiB of free space.
"""
import os
import time

from harness import Result, describe_content, require_condition, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, count_stored_chunks, restore_backup, run_administrator_command

RETENTION_SECONDS = 15
CONTENT = os.urandom(8 << 20)


def check_behavior(cluster):
    path = cluster.mounts[0] / "image"
    write_synced(path, CONTENT)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    initial_count = count_stored_chunks(cluster)
    if not HAS_TRIGGER:
        run_administrator_command(cluster, "collection", "pause")
    path.unlink()
    time.sleep(6)
    print(run_administrator_command(cluster, "collection", "pause").stdout, end="")
    paused_count = count_stored_chunks(cluster)
    require_condition(paused_count == initial_count, f"paused_count={paused_count}, expected {initial_count}")
    time.sleep(RETENTION_SECONDS + 5)
    final_count = count_stored_chunks(cluster)
    restore_backup(cluster, backup_directory)
    state = describe_content(path, CONTENT)
    return Result(final_count == paused_count and state == "intact", f"{paused_count} chunk replicas and an intact file",
                  f"{final_count} chunk replicas, and the restored file is {state}")


run_reproduction(check_behavior, "--mounts", "1", "--garbage-retention", f"{RETENTION_SECONDS}s")
