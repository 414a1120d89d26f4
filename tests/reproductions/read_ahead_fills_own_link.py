#!/usr/bin/env python3
"""A sequential reader requests only as many chunks at once as its link needs, so that other traffic does not wait behind them.

The reader has 200 Mbit/s, which 2 chunks fill, and reads 32 chunks ahead.
Correct: the median count of pending chunk requests is at most 10. WITHOUT_TRIGGER=1 reads a file of 8 chunks.
"""
import os
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, Result, describe_content, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

MAX_PENDING_COUNT = 10


def count_pending_reads(metrics):
    attempt_count, failure_count, hedge_count, byte_count = (
        metrics.get(f'capfs_chunk_{name}_total{{operation="read"}}', 0) for name in ("attempts", "failed_attempts", "hedges", "bytes"))
    return attempt_count - failure_count - hedge_count - byte_count // MIB


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 2, shard_count=1) as cluster:
        cluster.start_cluster()
        writer, reader = cluster.mounts
        content = os.urandom((128 if HAS_TRIGGER else 8) * MIB)
        write_synced(writer / "image", content)
        cluster.limit_link("client-1", 200)
        pending_counts = [0]
        with ThreadPoolExecutor() as executor:
            read = executor.submit(describe_content, reader / "image", content)
            while not read.done():
                pending_counts.append(count_pending_reads(cluster.read_metrics("client-1")))
                time.sleep(0.1)
        pending_count = statistics.median(pending_counts)
        return Result(read.result() == "intact" and pending_count <= MAX_PENDING_COUNT,
                      f"read=intact pending_count<={MAX_PENDING_COUNT}", f"read={read.result()} pending_count={pending_count}")


run_reproduction(check_behavior, "--mounts", "0")
