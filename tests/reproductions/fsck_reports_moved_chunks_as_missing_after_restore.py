#!/usr/bin/env python3
"""`fsck` reports no intact file after a restore, because step 5 removes the files that it reports.

The data servers were replaced after the backup, and the file has not changed. The operator runs steps 1 to 5.
Correct: fsck reports no missing chunk; it may wait, or fail with an error. WITHOUT_TRIGGER=1 moves no chunk.
"""
import os
import re

from harness import Result, describe_content, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, restore_backup, run_administrator_command, wait_until_healthy

CONTENT = os.urandom(100 << 20)


def check_behavior(cluster):
    path = cluster.mounts[0] / "unchanged"
    write_synced(path, CONTENT)
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    if HAS_TRIGGER:
        host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
        for index in (3, 4, 5):
            run_administrator_command(cluster, "server", "add", f"data-{index}", "--role", "data", "--address",
                                      f"{host}:{9100 + index}", "--failure-domain", f"rack-{index}")
            cluster.start_process(f"data-{index}")
        run_administrator_command(cluster, "server", "drain", "data-0", "data-1", "data-2", "--wait")
        cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    restore_backup(cluster, backup_directory)
    missing_count = run_administrator_command(cluster, "fsck", check=False).stdout.count("is missing")
    wait_until_healthy(cluster, 60)
    return Result(missing_count == 0, "no missing chunk",
                  f"{missing_count} missing chunks; later the file is {describe_content(path, CONTENT)}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
