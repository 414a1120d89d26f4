#!/usr/bin/env python3
# Slow: it waits for several restarts or timeouts
"""A server from before a restore is fenced, so an empty metadata server joins the restored cluster.

The cluster has five metadata servers. After a restore, metadata-0 returns with its disk from before it. The other
servers then reboot, and metadata-1 comes up first, with an empty disk. Three of five disks are intact. The operator
then gives metadata-0 its present disk again.
Correct: within 40 s, metadata-1 is a replica of every shard, and a synced file is readable.
WITHOUT_TRIGGER=1 restarts metadata-0 with its present directory.
"""
import shutil
import time

from harness import (ChildCall, Cluster, Result, compare_values, describe_content, run_reproduction, wait_until,
                     write_synced)
from support_operations import (HAS_TRIGGER, query_json, restore_and_keep_old_state, run_administrator_command,
                                start_processes, stop_processes, wait_until_healthy)

NAMES = [f"metadata-{index}" for index in range(5)]
CONTENT = bytes(range(256)) * 1000


def list_missing_shards(cluster: Cluster) -> list[int]:
    return [shard["shard_id"] for shard in query_json(cluster, "status")["shards"]
            if not any(replica["name"] == "metadata-1" and replica["state"] in ("leader", "follower")
                       for replica in shard["replicas"])]


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "image", CONTENT)
    state_directory = cluster.get_state_directory("metadata-0")
    old_directory = restore_and_keep_old_state(cluster, "metadata-0")
    run_administrator_command(cluster, "set-shards", "--count", "5", "--wait")
    wait_until_healthy(cluster)

    stop_processes(cluster, NAMES)
    present_directory = shutil.copytree(state_directory, cluster.base_directory / "present-state")
    if HAS_TRIGGER:
        shutil.rmtree(state_directory)
        shutil.copytree(old_directory, state_directory)
    shutil.rmtree(cluster.get_state_directory("metadata-1"))
    start_processes(cluster, NAMES)
    time.sleep(10)
    if HAS_TRIGGER:
        stop_processes(cluster, ["metadata-0"])
        shutil.rmtree(state_directory)
        shutil.copytree(present_directory, state_directory)
        cluster.start_process("metadata-0")
    wait_until(lambda: not list_missing_shards(cluster), 30)
    print(run_administrator_command(cluster, "status", check=False).stdout)
    for name in NAMES[1:2]:
        print(name, *(cluster.directory / "log" / f"{name}.log").read_text().splitlines()[-4:], sep="\n")
    content = ChildCall(describe_content, cluster.mounts[0] / "image", CONTENT).wait_for_outcome(10)
    return compare_values({"missing_shards": [], "file": "intact"},
                          {"missing_shards": list_missing_shards(cluster), "file": content})


run_reproduction(check_behavior, "--mounts", "1", "--metadata-servers", "5", timeout_seconds=240)
