#!/usr/bin/env python3
# Variant: CASE=subtree
"""One link fails, between two of five metadata servers that lead different shards (F3, F29).

Every shard keeps a leader and four connected replicas, and every client reaches every server.
Correct: a rename between those shards returns within 15 s.
With CASE=subtree, a worker with a subtree certificate must read a synced file instead.
With WITHOUT_TRIGGER=1, the failed link is between one of those leaders and a server that leads nothing.
"""
import os
import time

from harness import ChildCall, Result, describe_content, require_condition, run_reproduction, wait_until, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER, make_directory_on_shard, query_json, run_administrator_command
from support_partition import Network, enter_network_namespace

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "15"))
PREFERRED_LEADERS = [f"metadata-{index}" for index in range(3)]


def list_leaders(cluster):
    return [next((replica["name"] for replica in shard["replicas"] if replica["state"] == "leader"), None)
            for shard in query_json(cluster, "status")["shards"]]


def check_behavior(cluster):
    network = Network(cluster)
    root = cluster.mounts[0]
    source, destination = (make_directory_on_shard(root, f"shard-{index}", index) for index in (0, 1))
    write_synced(source / "file", b"content")
    write_synced(destination / "input", b"content")
    is_subtree = os.environ.get("CASE") == "subtree"
    if is_subtree:
        worker = start_restricted_mount(cluster, "worker-1", ["--subtree", f"/{destination.name}"])
    require_condition(wait_until(lambda: time.sleep(0.3) or list_leaders(cluster) == PREFERRED_LEADERS, 30),
                      f"leaders={list_leaders(cluster)}")
    network.separate_servers("metadata-1", "metadata-0" if HAS_TRIGGER else "metadata-4")
    time.sleep(1.5)
    call = (ChildCall(describe_content, worker / "input", b"content") if is_subtree else
            ChildCall(os.rename, source / "file", destination / "file"))
    has_returned = call.receiver.poll(TIMEOUT_SECONDS)
    leaders = list_leaders(cluster)
    print(run_administrator_command(cluster, "status", check=False).stdout)
    network.end_partitions()
    outcome = call.wait_for_outcome(30) or "ok"
    return Result(has_returned and outcome in ("ok", "intact"), f"success within {TIMEOUT_SECONDS} s",
                  f"has_returned={has_returned}, leaders={leaders}, outcome after the end of the fault={outcome}")


enter_network_namespace()
run_reproduction(check_behavior, "--metadata-servers", "5", "--data-servers", "1", "--data-replicas", "1", "--mounts", "1")
