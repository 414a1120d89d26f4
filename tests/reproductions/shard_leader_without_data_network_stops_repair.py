#!/usr/bin/env python3
# Slow: it waits for several restarts or timeouts
"""Repair and collection continue if one metadata server cannot reach the data servers.

The leader of shard 1 loses its connections to the data servers; its two followers keep theirs. One of four data
servers then dies, and a file of shard 1 is removed.
Correct: within 90 s the data is fully replicated and the removed file's chunks are deleted.
WITHOUT_TRIGGER=1 separates a server that leads no shard.
"""
import os
import signal
import time

from harness import Cluster, Result, compare_values, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, run_capfs
from support_operations import make_directory_on_shard
from support_partition import Network, enter_network_namespace


def list_leader_names(cluster: Cluster) -> list[str]:
    return [shard["leader"] for shard in get_status(cluster)["shards"]]


def get_state(cluster: Cluster) -> dict[str, bool]:
    data = get_status(cluster)["data"]
    return {"is_fully_replicated": data["is_fully_replicated"],
            "is_collected": all(server["stored_bytes"] < 16 * MIB for server in data["servers"])}


def check_behavior(cluster: Cluster) -> Result:
    network = Network(cluster)
    directory = make_directory_on_shard(cluster.mounts[0], "artifacts", 1)
    write_synced(directory / "kept", os.urandom(8 * MIB))
    write_synced(directory / "removed", os.urandom(32 * MIB))
    require_condition(wait_until(lambda: list_leader_names(cluster) == ["metadata-0", "metadata-1"], 60),
                      "the leaderships did not return to the preferred servers")
    for index in range(4):
        network.separate_servers("metadata-1" if HAS_TRIGGER else "metadata-2", f"data-{index}")
    (directory / "removed").unlink()
    cluster.stop_process("data-3", signal.SIGKILL)
    time.sleep(32)  # The delay of its replacement.
    expected = {"is_fully_replicated": True, "is_collected": True}
    wait_until(lambda: get_state(cluster) == expected, 60)
    print(run_capfs(cluster, "status", check=False).stdout)
    actual = get_state(cluster)
    network.end_partitions()
    return compare_values(expected, actual)


enter_network_namespace()
run_reproduction(check_behavior, "--shards", "2", "--mounts", "1", "--data-servers", "4", "--garbage-retention", "1s",
                 timeout_seconds=240)
