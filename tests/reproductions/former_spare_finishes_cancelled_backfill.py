#!/usr/bin/env python3
# Slow: it waits 60 s for the recovery
"""F16: replication is full within 60 s after the faults stop.

Four data servers with the default replacement delay store 400 MiB. Their links are limited, so that a backfill takes
minutes, as with terabytes on a fast link. Two of them restart together, with intact disks, and nobody writes.
Correct: `status` is healthy within 60 s of their start. WITHOUT_TRIGGER=1 restarts only one.
START_INTERVAL_SECONDS=3 instead stops the mount and all data servers, as for an upgrade, and starts those one by one.
"""
import json
import os
import signal
import time

from harness import Cluster, Result, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB
from support_network_cluster import NetworkCluster

RATE_MBIT = int(os.environ.get("RATE_MBIT", 4))
START_INTERVAL_SECONDS = int(os.environ.get("START_INTERVAL_SECONDS", 0))
MAX_RECOVERY_SECONDS = 60
OBSERVATION_SECONDS = int(os.environ.get("OBSERVATION_SECONDS", MAX_RECOVERY_SECONDS))


def describe_servers(cluster: NetworkCluster) -> dict:
    status = json.JSONDecoder().raw_decode(cluster.run_administration("status", "--json").stdout)[0]
    return {server["name"]: f"{server['state']}, {server['stored_bytes'] // MIB} MiB" for server in status["data"]["servers"]}


def count_received_mib(cluster: NetworkCluster) -> dict:
    def read_counter(name):
        with open(f"/proc/{cluster.namespace_holders[name].pid}/net/dev") as file:
            return next(int(line.split(":")[1].split()[0]) for line in file if "uplink" in line) // MIB
    return {name: read_counter(name) for name in cluster.data_names}


def check_behavior(development_cluster: Cluster) -> Result:
    with NetworkCluster(development_cluster.base_directory / "network", 1, data_count=4, shard_count=1) as cluster:
        cluster.start_cluster()
        write_synced(cluster.mounts[0] / "image", os.urandom(400 * MIB))
        require_condition(wait_until(cluster.is_healthy, 60), "the cluster is not healthy after the write")
        for name in cluster.data_names:
            cluster.limit_link(name, RATE_MBIT)
        initial_mib = count_received_mib(cluster)
        names = ["data-1", "data-2"] if HAS_TRIGGER else ["data-1"]
        if START_INTERVAL_SECONDS:
            cluster.stop_process("client-0", signal.SIGTERM)
            names = cluster.data_names
        for name in names:
            cluster.stop_process(name, signal.SIGTERM)
        time.sleep(3)
        if HAS_TRIGGER and not START_INTERVAL_SECONDS:
            require_condition(wait_until(lambda: max(count - initial_mib[name] for name, count in count_received_mib(cluster).items()) >= 2, 60),
                              "no backfill has started within 60 s")
        for name in names:
            time.sleep(START_INTERVAL_SECONDS)
            cluster.start_process(name)
        start_time = time.monotonic()
        is_healthy = wait_until(lambda: time.sleep(1) or cluster.is_healthy(), OBSERVATION_SECONDS)
        duration = time.monotonic() - start_time
        print(cluster.run_administration("status").stdout, cluster.run_administration("server", "list").stdout, describe_servers(cluster))
        received_mib = {name: count - initial_mib[name] for name, count in count_received_mib(cluster).items()}
        return Result(is_healthy and duration <= MAX_RECOVERY_SECONDS, f"is_healthy=True within {MAX_RECOVERY_SECONDS} s",
                      f"{is_healthy=} after {duration:.0f} s, {received_mib=}")


run_reproduction(check_behavior, "--mounts", "0", "--metadata-servers", "1", "--data-servers", "1", "--shards", "1",
                 timeout_seconds=OBSERVATION_SECONDS + 400)
