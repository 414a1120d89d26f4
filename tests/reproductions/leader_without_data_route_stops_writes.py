#!/usr/bin/env python3
# Slow: it waits for several restarts or timeouts
"""Writes are available if one metadata server has no route to the data servers.

metadata-0, the preferred leader of shard 0, restarts without a route to the data servers, so that its connect() fails
at once with ENETUNREACH. Every other connection works. A worker then mounts and saves a file.
Correct: its fsync returns within 60 s. WITHOUT_TRIGGER=1 drops the packets instead, as the script of KB108 does.
"""
import os
import time

from harness import (CAPFS, ChildCall, Cluster, Result, compare_values, run_command, run_reproduction,
                     write_synced)
from support_data import HAS_TRIGGER, MIB, get_status, run_capfs
from support_partition import Network, enter_network_namespace

SERVER_NAME = "metadata-0"
TARGET = ["REJECT", "--reject-with", "icmp-net-unreachable"] if HAS_TRIGGER else ["DROP"]


def check_behavior(cluster: Cluster) -> Result:
    network = Network(cluster)
    group_id = network.group_ids[SERVER_NAME]
    cluster.stop_process(SERVER_NAME)
    for index in range(3):
        run_command("iptables", "-A", "OUTPUT", "-m", "owner", "--gid-owner", group_id,
                    "-p", "tcp", "--dport", network.ports[f"data-{index}"], "-j", *TARGET)
    run_command("setpriv", "--regid", group_id, "--clear-groups", CAPFS, "dev", "start", cluster.directory, SERVER_NAME)
    time.sleep(15)  # The leadership returns to the preferred server.
    cluster.stop_process("client-0")
    cluster.start_process("client-0")
    outcome = ChildCall(write_synced, cluster.mounts[0] / "output", os.urandom(MIB)).wait_for_outcome(60)
    print(f"root_leader={get_status(cluster)['shards'][0]['leader']}")
    print(*run_capfs(cluster, "status", check=False).stdout.splitlines()[:4], sep="\n")
    log_lines = (cluster.directory / "log" / f"{SERVER_NAME}.log").read_text().splitlines()
    print(*[line for line in log_lines if "heartbeat to" in line][-1:])
    network.end_partitions()
    return compare_values("saved", outcome or "saved")


enter_network_namespace()
run_reproduction(check_behavior, "--mounts", "1")
