#!/usr/bin/env python3
# Slow: it takes minutes
# Serial: it starts 400 processes
"""`capfs bench handoff --listen` must not report a failed read when every mount reads correctly.

The writer's mount saturates its own uplink of 100 Mbit/s, which has a drop-tail queue of 30 packets, with uploads to 16 data
servers. The benchmark's coordinator shares that uplink. 400 reader processes use one mount. No fault is injected. The
workers' default TCP congestion control is BBR.

Correct: the benchmark exits with 0.
WITHOUT_TRIGGER=1 gives the uplink a queue that drops no packet, at the same rate.
"""
import os
import subprocess
import time

from harness import CAPFS, Result, run_reproduction
from support_network_cluster import NetworkCluster, start_job

READER_COUNT = 400


def check_benchmark(development_cluster):
    with NetworkCluster(development_cluster.base_directory / "network", 2, data_count=16, shard_count=1) as cluster:
        cluster.congestion_control = "bbr"
        cluster.start_cluster()
        cluster.limit_uplink_packets("client-0", 100, 30000 if os.environ.get("WITHOUT_TRIGGER") == "1" else 30)
        address = cluster.addresses["client-0"] + ":7200"
        writer = start_job(*cluster.make_command(
            "client-0", CAPFS, "bench", "handoff", "--cluster", cluster.cluster_file, "--mount", cluster.mounts[0],
            "--listen", address, "--readers", READER_COUNT, "--size", "900MB", "--rounds", 1, "--read", "partial"))
        for _ in range(READER_COUNT):
            subprocess.Popen(cluster.make_command(
                "client-1", CAPFS, "bench", "handoff-reader", "--cluster", cluster.cluster_file, "--mount", cluster.mounts[1],
                "--writer", address), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(0.01)
        lines = [line.strip() for line in writer.communicate()[0].splitlines() if "Reads:" in line or "capfs: " in line]
        print(f"loss_percent={cluster.get_uplink_loss_percent('client-0')}", cluster.read_log("client-0")[-400:])
        return Result(writer.returncode == 0, "exit 0", f"exit {writer.returncode}: {lines}")


run_reproduction(check_benchmark, "--mounts", "0", timeout_seconds=240)
