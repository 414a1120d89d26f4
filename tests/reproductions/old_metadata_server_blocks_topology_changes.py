#!/usr/bin/env python3
# Slow: it waits for several restarts or timeouts
"""After a restore, an old metadata server is fenced, so it does not disturb the restored cluster.

The cluster has five metadata servers and has had some topology changes. After a restore, two shards are added, and
metadata-0 returns with its disk from before the restore. The other four restart in turn. The worker and a data server
then restart. Correct: the worker reads a file of an added shard, the data is fully replicated again, and `server add`
succeeds. WITHOUT_TRIGGER=1 omits the topology changes, so the old server's topology has a lower version.
"""
import re
import shutil
import time

from harness import (ChildCall, Cluster, Result, compare_values, describe_content, describe_exit, run_reproduction,
                     wait_until, write_synced)
from support_operations import (HAS_TRIGGER, make_directory_on_shard, query_json, restore_backup,
                                run_administrator_command, stop_processes, wait_until_healthy)

CONTENT = bytes(range(256)) * 1000


def restart_process(cluster: Cluster, name: str) -> None:
    stop_processes(cluster, [name])
    cluster.start_process(name)


def is_fully_replicated(cluster: Cluster) -> bool:
    return (query_json(cluster, "status")["data"] or {}).get("is_fully_replicated", False)


def check_behavior(cluster: Cluster) -> Result:
    for _ in range(20 if HAS_TRIGGER else 0):
        run_administrator_command(cluster, "rebalance")
    backup_directory = cluster.base_directory / "backup"
    run_administrator_command(cluster, "backup", "create", backup_directory)
    time.sleep(1)
    state_directory = cluster.get_state_directory("metadata-0")
    stop_processes(cluster, ["metadata-0"])
    old_directory = shutil.copytree(state_directory, cluster.base_directory / "old-state")
    restore_backup(cluster, backup_directory)
    run_administrator_command(cluster, "set-shards", "--count", "5", "--wait")
    wait_until_healthy(cluster)
    time.sleep(3)  # The worker learns of the added shards.
    path = make_directory_on_shard(cluster.mounts[0], "artifacts", 4) / "image"
    write_synced(path, CONTENT)

    stop_processes(cluster, ["metadata-0"])
    shutil.rmtree(state_directory)
    shutil.copytree(old_directory, state_directory)
    cluster.start_process("metadata-0")
    for index in range(1, 5):
        restart_process(cluster, f"metadata-{index}")
        time.sleep(4)
    restart_process(cluster, "data-0")
    restart_process(cluster, "client-0")

    actual = {"file": ChildCall(describe_content, path, CONTENT).wait_for_outcome(40),
              "is_fully_replicated": wait_until(lambda: is_fully_replicated(cluster), 10)}
    print(run_administrator_command(cluster, "status", check=False).stdout)
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    for index in (3, 4):
        actual["server_add"] = describe_exit(run_administrator_command(
            cluster, "server", "add", f"data-{index}", "--role", "data", "--address", f"{host}:{9100 + index}",
            check=False))
    print(*(cluster.directory / "log" / "metadata-1.log").read_text().splitlines()[-3:], sep="\n")
    return compare_values({"file": "intact", "is_fully_replicated": True, "server_add": "ok"}, actual)


run_reproduction(check_behavior, "--mounts", "1", "--metadata-servers", "5", timeout_seconds=240)
