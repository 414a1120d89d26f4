#!/usr/bin/env python3
# Variant: CASE=reader
"""One of three clients reaches two of a shard's three servers, but not its leader (limit of KB107's fix).

Correct: its fsync succeeds within six leases, and with CASE=reader another mount reads its buffered write.
With WITHOUT_TRIGGER=1, it is cut off from a follower instead.
"""
import os

from harness import ChildCall, Result, describe_content, run_reproduction, write_synced
from support_data import HAS_TRIGGER, wait_until_healthy
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID, LEASE_SECONDS = 4242, 4


def run_round(cluster, mount_point, name):
    content = os.urandom(50_000)
    for mount in cluster.mounts:
        write_synced(mount / "other", b"content")
    descriptor = os.open(mount_point / name, os.O_CREAT | os.O_WRONLY)
    os.write(descriptor, content)
    replicas = get_status(cluster)["shards"][0]["replicas"]
    drop_group_packets(cluster, next(replica["name"] for replica in replicas if (replica["state"] == "leader") == HAS_TRIGGER),
                       CLIENT_GROUP_ID)
    if os.environ.get("CASE") == "reader":
        outcome = ChildCall(describe_content, cluster.mounts[0] / name, content).wait_for_outcome(6 * LEASE_SECONDS)
    else:
        outcome = ChildCall(os.fsync, descriptor).wait_for_outcome(6 * LEASE_SECONDS) or "intact"
    is_healthy = cluster.is_healthy()
    restore_network()
    later_outcome = ChildCall(os.fsync, descriptor).wait_for_outcome(30) or "ok"
    return Result(outcome == "intact", "intact", f"{outcome}, is_healthy={is_healthy}, fsync after the fault={later_outcome}")


def check_behavior(cluster):
    mount_point = cluster.make_local_directory("writer")
    cluster.start_mount("writer", mount_point, ("setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups"))
    # An unrelated election or an early write-back removes the trigger from a round.
    for round_index in range(4):
        wait_until_healthy(cluster)
        if not (result := run_round(cluster, mount_point, f"image-{round_index}")).is_correct:
            break
    return result


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1", "--lease", f"{LEASE_SECONDS}s",
                 timeout_seconds=400)
