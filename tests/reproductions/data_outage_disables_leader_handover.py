#!/usr/bin/env python3
# Slow: the data servers are paused for 15 s
"""A root leader that cannot reach the data servers hands over, also after an earlier data server outage.

Two of three data servers are paused for 15 s and continue, and `status` is healthy again. The leader of shard 0 then
loses its connections to the data servers. Every other connection works. A worker mounts and saves a file.
Correct: its fsync returns within 60 s. WITHOUT_TRIGGER=1 omits the pause.
"""
import os
import signal
import time

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, run_capfs, wait_until_healthy
from support_partition import Network, enter_network_namespace

PAUSED_NAMES = ["data-0", "data-1"] if HAS_TRIGGER else []


def check_behavior(cluster: Cluster) -> Result:
    network = Network(cluster)
    for signal_number, delay_seconds in ((signal.SIGSTOP, 15), (signal.SIGCONT, 10)):
        for name in PAUSED_NAMES:
            cluster.send_signal(name, signal_number)
        time.sleep(delay_seconds)
    wait_until_healthy(cluster)
    leader_name = get_status(cluster)["shards"][0]["leader"]
    for index in range(3):
        network.separate_servers(leader_name, f"data-{index}")
    time.sleep(5)
    cluster.stop_process("client-0")
    cluster.start_process("client-0")
    outcome = ChildCall(write_synced, cluster.mounts[0] / "output", os.urandom(MIB)).wait_for_outcome(60)
    print(*run_capfs(cluster, "status", check=False).stdout.splitlines()[:6], sep="\n")
    network.end_partitions()
    return compare_values("saved", outcome or "saved")


enter_network_namespace()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
