#!/usr/bin/env python3
# Slow: uploads for 25 s
"""A running writer on a slow uplink is not evicted while a reader waits for its flush.

The uplink has 5 Mbit/s (RATE_MBIT) and a queue of 100 packets (QUEUE_PACKET_COUNT). The image has 1,000 separate blocks of 4 KiB, which are
committed as inline data, and a contiguous part whose upload takes 25 s.
Correct: the reader gets the image, and fsync succeeds. WITHOUT_TRIGGER=1 writes the 1,000 blocks contiguously.
"""
import os

from harness import ChildCall, Cluster, Result, compare_values, get_outcome, run_reproduction
from support_network_cluster import NetworkCluster

MIB = 1 << 20
BLOCK_SIZE, BLOCK_COUNT = 4096, 1000
BLOCK_STRIDE = BLOCK_SIZE if os.environ.get("WITHOUT_TRIGGER") == "1" else MIB
RATE_MBIT = int(os.environ.get("RATE_MBIT", "5"))
QUEUE_PACKET_COUNT = int(os.environ.get("QUEUE_PACKET_COUNT", "100"))
UPLOAD_SECONDS = 25


def verify_parts(path, parts):
    descriptor = os.open(path, os.O_RDONLY)
    return "intact" if all(os.pread(descriptor, len(data), offset) == data for offset, data in parts.items()) else "differs"


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 2, data_count=8, shard_count=1) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        parts = {index * BLOCK_STRIDE: os.urandom(BLOCK_SIZE) for index in range(BLOCK_COUNT)}
        parts[BLOCK_COUNT * MIB] = os.urandom(RATE_MBIT * UPLOAD_SECONDS // 8 * MIB)
        cluster.limit_uplink_packets("client-0", RATE_MBIT, QUEUE_PACKET_COUNT)
        descriptor = os.open(writer / "image", os.O_CREAT | os.O_WRONLY)
        for offset, data in parts.items():
            os.pwrite(descriptor, data, offset)
        read_outcome = ChildCall(verify_parts, reader / "image", parts).wait_for_outcome(120)
        print(f"lease_lapse_count={cluster.read_log('client-0').count('has lapsed')}")
        eviction_count = sum(cluster.read_log(name).count("evicting") for name in cluster.metadata_names)
        return compare_values({"read": "intact", "fsync": None, "eviction_count": 0},
                              {"read": read_outcome, "fsync": get_outcome(os.fsync, descriptor), "eviction_count": eviction_count})


run_reproduction(check_behavior, "--mounts", "0")
