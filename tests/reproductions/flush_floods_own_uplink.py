#!/usr/bin/env python3
"""A flush does not make its own uplink drop so many packets that renewals and other connections stall.

The uplink has 100 Mbit/s and a drop-tail queue of 30 packets, and the worker's default TCP congestion control is BBR.
Correct: less than 15% of the packets are dropped. WITHOUT_TRIGGER=1 gives the uplink a queue that drops no packet.
"""
import os

from harness import Cluster, Result, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

MAX_LOSS_PERCENT = 15


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 1, data_count=16, shard_count=1) as cluster:
        cluster.congestion_control = "bbr"
        cluster.start_cluster()
        cluster.limit_uplink_packets("client-0", 100, 30 if HAS_TRIGGER else 30000)
        write_synced(cluster.mounts[0] / "image", os.urandom(150 * MIB))
        loss_percent = cluster.get_uplink_loss_percent("client-0")
        return Result(loss_percent < MAX_LOSS_PERCENT, f"loss_percent<{MAX_LOSS_PERCENT}", f"loss_percent={loss_percent}")


run_reproduction(check_behavior, "--mounts", "0")
