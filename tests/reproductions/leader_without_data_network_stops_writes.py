#!/usr/bin/env python3
"""Writes are available while a majority of some copyset is up, also if one metadata server has a network fault.

The leader of shard 0 cannot reach the data servers. Every other connection works. A worker then mounts and saves a
file. Correct: its fsync returns within 60 s. WITHOUT_TRIGGER=1 separates a follower of shard 0 instead.
"""
import os
import time

from harness import ChildCall, compare_values, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, run_capfs
from support_partition import Network, enter_network_namespace


def check_behavior(cluster):
    network = Network(cluster)
    time.sleep(10)  # The leadership returns to the preferred server.
    shard = get_status(cluster)["shards"][0]
    separated_name = next(replica["name"] for replica in shard["replicas"]
                          if (replica["name"] == shard["leader"]) == HAS_TRIGGER)
    for index in range(3):
        network.separate_servers(separated_name, f"data-{index}")
    time.sleep(5)
    cluster.stop_process("client-0")
    cluster.start_process("client-0")
    outcome = ChildCall(write_synced, cluster.mounts[0] / "output", os.urandom(MIB)).wait_for_outcome(60)
    print(*run_capfs(cluster, "status", check=False).stdout.splitlines()[:6], sep="\n")
    network.end_partitions()
    return compare_values("saved", outcome or "saved")


enter_network_namespace()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
