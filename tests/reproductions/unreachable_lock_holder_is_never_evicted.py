#!/usr/bin/env python3
"""The lock of a worker whose lease has expired is released, also if others only poll for it, as SQLite does.

One of three workers holds a lock and then cannot reach the shard's leader. It still reaches the followers, and the
other workers reach every server. Correct: it keeps its lock and can save a file, through a follower. Once it is cut off
from the followers too, a non-blocking lock request of another worker succeeds within four leases.
WITHOUT_TRIGGER=1 cuts the holder off from all servers at once.
"""
import fcntl
import multiprocessing
import os
import signal
import time

from harness import (ChildCall, Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction,
                     wait_until, write_synced)
from support_data import HAS_TRIGGER, wait_until_healthy
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID = 4242
LEASE_SECONDS = 5


def check_behavior(cluster: Cluster) -> Result:
    wait_until_healthy(cluster)
    holder_mount = cluster.make_local_directory("holder")
    cluster.start_mount("holder", holder_mount, ("setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups"))
    for index, mount_point in enumerate(cluster.mounts):
        write_synced(mount_point / f"file-{index}", b"content")
    is_locked = multiprocessing.Event()

    def hold_lock() -> None:
        fcntl.lockf(os.open(holder_mount / "file-0", os.O_RDWR), fcntl.LOCK_EX)
        is_locked.set()
        signal.pause()

    def poll_lock(timeout_seconds: int) -> str:
        descriptor = os.open(cluster.mounts[0] / "file-0", os.O_RDWR)
        is_granted = wait_until(lambda: time.sleep(0.2) or get_outcome(
            fcntl.lockf, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB) is None, timeout_seconds)
        return "granted" if is_granted else "refused"

    ChildCall(hold_lock)
    require_condition(is_locked.wait(20), "the holder got no lock within 20 s")
    # The poller's open() then needs no revoke from the holder.
    os.close(os.open(cluster.mounts[0] / "file-0", os.O_RDWR))
    shard = get_status(cluster)["shards"][0]
    expected, actual = {"cut_off_lock": "granted"}, {}
    if HAS_TRIGGER:
        drop_group_packets(cluster, shard["leader"], CLIENT_GROUP_ID)
        expected |= {"relayed_lock": "refused", "relayed_save": None}
        actual["relayed_lock"] = ChildCall(poll_lock, 2 * LEASE_SECONDS).wait_for_outcome(6 * LEASE_SECONDS)
        actual["relayed_save"] = ChildCall(write_synced, holder_mount / "new", b"content").wait_for_outcome(
            4 * LEASE_SECONDS)
    for replica in shard["replicas"]:
        drop_group_packets(cluster, replica["name"], CLIENT_GROUP_ID)
    actual["cut_off_lock"] = ChildCall(poll_lock, 4 * LEASE_SECONDS).wait_for_outcome(6 * LEASE_SECONDS)
    restore_network()
    return compare_values(expected, actual)


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1", "--lease",
                 f"{LEASE_SECONDS}s")
