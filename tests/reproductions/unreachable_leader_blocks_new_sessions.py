#!/usr/bin/env python3
"""A shard is available while its clients reach a majority of its replicas, also if none of them has a session there yet.

The workers cannot reach one of three metadata servers, which leads a shard and still reaches the other servers. A
worker mounts during the fault, as after a reboot. Correct: it can create a file within three leases.
WITHOUT_TRIGGER=1 mounts the worker and opens its session before the fault.
"""
import subprocess

from harness import CAPFS, ChildCall, Cluster, Result, list_mounts, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, wait_until_healthy
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID = 4242
TIMEOUT_SECONDS = 30


def check_behavior(cluster: Cluster) -> Result:
    wait_until_healthy(cluster)
    cluster.stop_process("client-0")
    replicas = get_status(cluster)["shards"][0]["replicas"]
    leader_name = next(replica["name"] for replica in replicas if replica["state"] == "leader")
    if HAS_TRIGGER:
        drop_group_packets(cluster, leader_name, CLIENT_GROUP_ID)
    mount_point = cluster.make_local_directory("worker")
    with open(cluster.directory / "log" / "worker.log", "a") as log_file:
        subprocess.Popen(["setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups", CAPFS, "mount", mount_point,
                          "--cluster", cluster.cluster_file, "--name", "worker", "--cache-directory",
                          cluster.base_directory / "worker-cache"], stdout=log_file, stderr=log_file)
    require_condition(wait_until(lambda: mount_point in dict(list_mounts()), 30), "the worker did not mount within 30 s")
    if not HAS_TRIGGER:
        write_synced(mount_point / "first-file", b"content")
        drop_group_packets(cluster, leader_name, CLIENT_GROUP_ID)
    outcome = ChildCall(write_synced, mount_point / "file", b"content").wait_for_outcome(TIMEOUT_SECONDS) or "ok"
    is_healthy = cluster.is_healthy()
    restore_network()
    return Result(outcome == "ok", "a created file", {"create": outcome, "is_healthy_during_fault": is_healthy})


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "1", "--data-replicas", "1")
