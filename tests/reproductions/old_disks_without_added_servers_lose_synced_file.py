#!/usr/bin/env python3
# Variant: REPLICA_COUNT=1
"""A grown shard survives a minority of old disks, also if they date from before the added servers existed (D1, F30).

A shard has REPLICA_COUNT replicas, 3 or 1, and a majority of their disks is copied. While the rest is down, two servers
are added and get replicas, and a file is synced. The original servers then restart, that majority from the copies, while the
added ones are paused for 5 s. Correct: the file is intact once all run. With WITHOUT_TRIGGER=1, they keep their disks.
With CASE=all, the data servers restart too.
"""
import os
import shutil
import signal
import time

from harness import ChildCall, compare_values, describe_content, require_condition, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, list_process_names, query_json, run_administrator_command, start_processes, stop_processes, wait_until_healthy

REPLICA_COUNT = int(os.environ.get("REPLICA_COUNT", 3))
NAMES = [f"metadata-{index}" for index in range(REPLICA_COUNT + 2)]
ORIGINAL_NAMES, ADDED_NAMES = NAMES[:REPLICA_COUNT], NAMES[REPLICA_COUNT:]
OLD_NAMES, LAGGING_NAMES = ORIGINAL_NAMES[:2], ORIGINAL_NAMES[2:]


def count_voters(cluster):
    return sum(replica["state"] in ("leader", "follower") for replica in query_json(cluster, "status")["shards"][0]["replicas"])


def check_behavior(cluster):
    content = os.urandom(100_000)
    for name in OLD_NAMES:
        stop_processes(cluster, [name])
        shutil.copytree(cluster.get_state_directory(name), cluster.base_directory / name)
        cluster.start_process(name)
        wait_until_healthy(cluster)
    host, port = query_json(cluster, "server", "list")[0]["address"].split(":")
    stop_processes(cluster, LAGGING_NAMES)
    for index, name in enumerate(ADDED_NAMES):
        run_administrator_command(cluster, "server", "add", name, "--role", "metadata", "--address", f"{host}:{int(port) + 50 + index}")
        cluster.start_process(name)
    run_administrator_command(cluster, "set-shards", "--replicas", str(len(NAMES)))
    require_condition(wait_until(lambda: count_voters(cluster) == len(NAMES) - len(LAGGING_NAMES), 60), "the group has not grown")
    write_synced(cluster.mounts[0] / "file", content)
    for name in ADDED_NAMES:
        cluster.send_signal(name, signal.SIGSTOP)
    data_names = list_process_names(cluster, "data") if os.environ.get("CASE") == "all" else []
    stop_processes(cluster, OLD_NAMES + data_names)
    for name in OLD_NAMES if HAS_TRIGGER else []:
        shutil.rmtree(cluster.get_state_directory(name))
        (cluster.base_directory / name).rename(cluster.get_state_directory(name))
    start_processes(cluster, ORIGINAL_NAMES + data_names)
    time.sleep(5)
    print(run_administrator_command(cluster, "status", "--verbose", check=False).stdout)
    for name in ADDED_NAMES:
        cluster.send_signal(name, signal.SIGCONT)
    wait_until_healthy(cluster)
    mount_point = cluster.make_local_directory("new-mount")
    require_condition(cluster.start_mount("new-client", mount_point), "the new client did not mount")
    return compare_values("intact", ChildCall(describe_content, mount_point / "file", content).wait_for_outcome(60))


run_reproduction(check_behavior, "--metadata-servers", str(REPLICA_COUNT), "--shards", "1", "--mounts", "1")
