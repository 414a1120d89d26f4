#!/usr/bin/env python3
"""KB801: a client on a slow link keeps its lease and its buffered writes (L21).

The cluster has 32 data servers. The writer's uplink has 0.8 Mbit/s (RATE_MBIT) and a queue of 1,000 packets. It syncs
32 separate writes of 250,000 bytes (WRITE_SIZE), and makes a directory meanwhile. The link becomes fast after 13 s.
Correct: fsync succeeds, and the file is intact. WITHOUT_TRIGGER=1 uses 3 data servers.
"""
# Expected failure: KB801 (race)
import os
import threading

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, wait_until
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

RATE_MBIT = float(os.environ.get("RATE_MBIT", "0.8"))
WRITE_SIZE = int(os.environ.get("WRITE_SIZE", "250000"))
WRITE_COUNT, QUEUE_PACKET_COUNT, LIMIT_SECONDS = 32, 1000, 13
MKDIR_DELAY_SECONDS = 1


def raise_link_rate(cluster: NetworkCluster) -> None:
    """Keeps the queued packets, which a removal of the limit would drop."""
    print(f"eviction_count_on_slow_link={cluster.read_log('metadata-0').count('evicting')}")
    run_command(*cluster.make_command("client-0-gateway", "tc", "qdisc", "change", "dev", "uplink", "root", "handle", "1:",
                                      "tbf", "rate", "1000mbit", "burst", "1m", "latency", "100ms"))


def count_renewals(cluster: NetworkCluster) -> float:
    return cluster.read_metrics("client-0")["capfs_client_renewals_total"]


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 1, data_count=32 if HAS_TRIGGER else 3,
                        shard_count=1, metadata_count=1) as cluster:
        cluster.start_cluster()
        path = cluster.mounts[0] / "image"
        parts = {index * MIB: os.urandom(WRITE_SIZE) for index in range(WRITE_COUNT)}
        descriptor = os.open(path, os.O_CREAT | os.O_WRONLY)
        cluster.limit_uplink_packets("client-0", RATE_MBIT, QUEUE_PACKET_COUNT)
        # The next renewal then meets the full queue.
        renewal_count = count_renewals(cluster)
        wait_until(lambda: count_renewals(cluster) > renewal_count)
        timer = threading.Timer(LIMIT_SECONDS, raise_link_rate, (cluster,))
        timer.start()
        for offset, data in parts.items():
            os.pwrite(descriptor, data, offset)
        threading.Timer(MKDIR_DELAY_SECONDS, get_outcome, (os.mkdir, cluster.mounts[0] / "directory")).start()
        sync_outcome = get_outcome(os.fsync, descriptor)
        timer.join()
        reader = os.open(path, os.O_RDONLY)
        read_outcome = get_outcome(lambda: all(os.pread(reader, len(data), offset) == data for offset, data in parts.items()))
        return compare_values({"fsync": None, "is_intact": True, "eviction_count": 0},
                              {"fsync": sync_outcome, "is_intact": read_outcome,
                               "eviction_count": cluster.read_log("metadata-0").count("evicting")})


run_reproduction(check_behavior, "--mounts", "0", "--data-servers", "1", "--metadata-servers", "1", "--shards", "1")
