#!/usr/bin/env python3
# Expected failure: KB853
"""KB853: a takeover replaces the daemon of a mount that works through a relay (docs/operations.md; O28, KB626).

One of three mounts does not reach the leader, and syncs a file through a follower. Correct: a takeover then ends the old
daemon within five leases. With WITHOUT_TRIGGER=1, the mount is cut off from a follower instead.
"""
import subprocess

from harness import ChildCall, Result, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID, LEASE_SECONDS = 4242, 4
COMMAND_PREFIX = ("setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups")


def check_behavior(cluster):
    mount_point = cluster.make_local_directory("worker")
    daemon = cluster.start_mount("worker", mount_point, COMMAND_PREFIX)
    replicas = get_status(cluster)["shards"][0]["replicas"]
    drop_group_packets(cluster, next(replica["name"] for replica in replicas if (replica["state"] == "leader") == HAS_TRIGGER),
                       CLIENT_GROUP_ID)
    require_condition(ChildCall(write_synced, mount_point / "file", b"content").wait_for_outcome(20) is None, "fsync has failed")
    subprocess.Popen([*daemon.args, "--takeover"])
    has_taken_over = wait_until(lambda: daemon.poll() is not None, 5 * LEASE_SECONDS)
    restore_network()
    require_condition(wait_until(lambda: daemon.poll() is not None, 20), "no takeover after the fault")
    return Result(has_taken_over, f"a takeover within {5 * LEASE_SECONDS} s", f"{has_taken_over=}")


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--lease", f"{LEASE_SECONDS}s")
