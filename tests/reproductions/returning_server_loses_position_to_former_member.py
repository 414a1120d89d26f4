#!/usr/bin/env python3
# Slow: it waits for a whole recovery
"""F21: a server that returns before its spare is backfilled regains its position.

Four data servers with the default replacement delay store 200 MiB. Two of them restart together while the links are
so slow that no backfill can end. The cluster recovers fully, and then the same happens again.
Correct: 10 s after the second restart, the copysets have the same members as at first.
WITHOUT_TRIGGER=1 omits the first restart.
"""
import json
import os
import time

from harness import Cluster, Result, compare_values, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

FILE_SIZE = 200 * MIB


def query_json(cluster: NetworkCluster, *arguments) -> dict:
    return json.JSONDecoder().raw_decode(cluster.run_administration(*arguments, "--json").stdout)[0]


def list_members(cluster: NetworkCluster) -> list:
    copysets = query_json(cluster, "inspect", "/image", "--rows", "100")["copysets"]
    return sorted("".join(sorted(server["name"][-1] for server in copyset["servers"])) for copyset in copysets)


def has_only_replicas(cluster: NetworkCluster) -> bool:
    # A former spare can keep the chunks that were in flight when its backfill was cancelled.
    stored_bytes = sum(server["stored_bytes"] for server in query_json(cluster, "status")["data"]["servers"])
    return 3 * FILE_SIZE <= stored_bytes <= 3 * FILE_SIZE + 16 * MIB


def restart_two_servers(cluster: NetworkCluster) -> None:
    initial_members = list_members(cluster)
    for name in cluster.data_names:
        cluster.limit_link(name, 4)
    for name in ("data-1", "data-2"):
        cluster.stop_process(name)
    require_condition(wait_until(lambda: list_members(cluster) != initial_members, 60), "no spare after 60 s")
    time.sleep(2)
    for name in ("data-1", "data-2"):
        cluster.start_process(name)
    time.sleep(10)


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 1, data_count=4, shard_count=1) as cluster:
        cluster.start_cluster()
        write_synced(cluster.mounts[0] / "image", os.urandom(FILE_SIZE))
        require_condition(wait_until(cluster.is_healthy, 60), "the cluster is not healthy after the write")
        initial_members = list_members(cluster)
        if HAS_TRIGGER:
            restart_two_servers(cluster)
            require_condition(wait_until(lambda: list_members(cluster) == initial_members, 60),
                              "the first restart changed the members")
            for name in cluster.data_names:
                cluster.limit_link(name, None)
            require_condition(wait_until(lambda: cluster.is_healthy() and has_only_replicas(cluster), 180),
                              f"no recovery within 180 s: {cluster.run_administration('status').stdout}")
        restart_two_servers(cluster)
        return compare_values(initial_members, list_members(cluster))


run_reproduction(check_behavior, "--mounts", "0", "--metadata-servers", "1", "--data-servers", "1", "--shards", "1",
                 timeout_seconds=600)
