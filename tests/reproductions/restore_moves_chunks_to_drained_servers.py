#!/usr/bin/env python3
"""After a restore, an unchanged file is readable at once, and its chunks stay on their servers.

The data servers were replaced after the backup. The drained ones still run and are in cluster.toml.
Correct: the file is intact, and the drained servers store no chunk. WITHOUT_TRIGGER=1 backs up after the drain.
"""
import os
import re

from harness import compare_values, describe_content, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, query_json, restore_backup, run_administrator_command, wait_until_healthy

CONTENT = os.urandom(50 << 20)
OLD_NAMES = ("data-0", "data-1", "data-2")


def check_behavior(cluster):
    path = cluster.mounts[0] / "unchanged"
    write_synced(path, CONTENT)
    backup_directory = cluster.base_directory / "backup"
    if HAS_TRIGGER:
        run_administrator_command(cluster, "backup", "create", backup_directory)
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    for index in (3, 4, 5):
        run_administrator_command(cluster, "server", "add", f"data-{index}", "--role", "data", "--address",
                                  f"{host}:{9100 + index}", "--failure-domain", f"rack-{index}")
        cluster.start_process(f"data-{index}")
    wait_until_healthy(cluster, 60)
    run_administrator_command(cluster, "server", "drain", *OLD_NAMES, "--wait")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    if not HAS_TRIGGER:
        run_administrator_command(cluster, "backup", "create", backup_directory)
    restore_backup(cluster, backup_directory)
    content = describe_content(path, CONTENT)
    wait_until_healthy(cluster, 60)
    servers = query_json(cluster, "status")["data"]["servers"]
    chunk_count = sum(server["chunk_count"] for server in servers if server["name"] in OLD_NAMES)
    return compare_values({"content": "intact", "drained_chunk_count": 0},
                          {"content": content, "drained_chunk_count": chunk_count})


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
