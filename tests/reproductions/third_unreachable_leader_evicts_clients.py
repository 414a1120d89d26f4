#!/usr/bin/env python3
"""A client that reaches a majority of a shard's servers keeps its buffered writes, also after earlier faults.

A client with a lock is cut off from the leader three times, as during a rolling change of the servers' firewalls. Each fault
ends before the next begins, so it always reaches two of three servers. Correct: each fsync() succeeds within four
leases. WITHOUT_TRIGGER=1 omits the first two faults.
"""
import fcntl
import os

from harness import ChildCall, Cluster, Result, compare_values, run_reproduction
from support_data import HAS_TRIGGER, wait_until_healthy
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID = 4242
LEASE_SECONDS = 5


def get_leader_name(cluster: Cluster) -> str:
    return next(replica["name"] for replica in get_status(cluster)["shards"][0]["replicas"]
                if replica["state"] == "leader")


def check_behavior(cluster: Cluster) -> Result:
    mount_point = cluster.make_local_directory("writer")
    cluster.start_mount("writer", mount_point, ("setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups"))
    descriptor = os.open(mount_point / "image", os.O_CREAT | os.O_WRONLY)
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    outcomes = []
    for _ in range(3 if HAS_TRIGGER else 1):
        wait_until_healthy(cluster)
        leader_name = get_leader_name(cluster)
        os.write(descriptor, os.urandom(50_000))
        drop_group_packets(cluster, leader_name, CLIENT_GROUP_ID)
        outcomes.append(ChildCall(os.fsync, descriptor).wait_for_outcome(4 * LEASE_SECONDS) or "ok")
        restore_network()
        if outcomes[-1] != "ok":
            print("fsync() after the fault:", ChildCall(os.fsync, descriptor).wait_for_outcome(20) or "ok")
            break
    return compare_values(["ok"] * len(outcomes), outcomes)


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--mounts", "0", "--data-servers", "1", "--data-replicas", "1",
                 "--lease", f"{LEASE_SECONDS}s")
