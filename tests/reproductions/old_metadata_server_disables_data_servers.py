#!/usr/bin/env python3
"""After a restore, an old metadata server is fenced, so it does not disturb the restored cluster.

metadata-0 returns with its state directory from before the restore, as after a reboot with an old disk. Each data
server is then restarted in turn. The other two metadata servers are a majority.
Correct: every restarted data server comes up. WITHOUT_TRIGGER=1 restarts metadata-0 with its present directory.
"""
import shutil

from harness import Cluster, Result, compare_values, run_reproduction, wait_until, write_synced
from support_operations import (HAS_TRIGGER, list_process_names, query_json, restore_and_keep_old_state,
                                stop_processes, wait_until_healthy)

ROUND_COUNT = 4


def list_down_servers(cluster: Cluster) -> list[str]:
    return [server["name"] for server in query_json(cluster, "status")["data"]["servers"] if server["state"] == "down"]


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "image", bytes(range(256)) * 1000)
    state_directory = cluster.get_state_directory("metadata-0")
    old_directory = restore_and_keep_old_state(cluster, "metadata-0")
    wait_until_healthy(cluster)

    stop_processes(cluster, ["metadata-0"])
    if HAS_TRIGGER:
        shutil.rmtree(state_directory)
        shutil.copytree(old_directory, state_directory)
    cluster.start_process("metadata-0")
    for name in list_process_names(cluster, "data") * ROUND_COUNT:
        stop_processes(cluster, [name])
        cluster.start_process(name)
        # The first heartbeat can precede the first topology.
        if wait_until(lambda: list_down_servers(cluster), 1) and not wait_until(lambda: not list_down_servers(cluster), 15):
            print(*(cluster.directory / "log" / f"{name}.log").read_text().splitlines()[-2:], sep="\n")
            break
    return compare_values([], list_down_servers(cluster))


run_reproduction(check_behavior, "--mounts", "1")
