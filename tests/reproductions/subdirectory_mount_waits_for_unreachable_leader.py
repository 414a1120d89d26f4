#!/usr/bin/env python3
# Expected failure: KB852
# Variant: CASE=subtree
"""KB852: a new client that reaches only a shard's followers is relayed (docs/protocol/sessions.md; KB626).

Two mounts reach all three metadata servers. A third one starts with `--subdirectory`, or with CASE=subtree with a subtree
certificate, and does not reach the leader. Correct: it serves within six leases.
With WITHOUT_TRIGGER=1, it has the same fault, but mounts the root directory.
"""
import os
import subprocess
import time

from harness import CAPFS, Result, is_serving, require_condition, run_command, run_reproduction, wait_until
from support_data import HAS_TRIGGER
from support_metadata import get_status
from support_network import drop_group_packets, enter_private_network, restore_network

CLIENT_GROUP_ID, LEASE_SECONDS = 4242, 4


def check_behavior(cluster):
    (cluster.mounts[0] / "team").mkdir()
    options = ["--subdirectory", "/team"] if HAS_TRIGGER else []
    if HAS_TRIGGER and os.environ.get("CASE") == "subtree":
        run_command(CAPFS, "certificate", "issue", "worker-1", "--subtree", "/team", "--cluster", cluster.cluster_file)
        options = ["--credentials", cluster.directory / "credentials" / "worker-1.pem"]
    mount_point = cluster.make_local_directory("worker")
    drop_group_packets(cluster, get_status(cluster)["shards"][0]["leader"], CLIENT_GROUP_ID)
    process = subprocess.Popen(["setpriv", "--regid", str(CLIENT_GROUP_ID), "--clear-groups", CAPFS, "mount", mount_point,
                                "--cluster", cluster.cluster_file, "--name", "worker-1",
                                "--cache-directory", cluster.base_directory / "worker-cache", *options])
    has_mounted = wait_until(lambda: time.sleep(0.2) or is_serving(mount_point), 6 * LEASE_SECONDS)
    is_healthy = cluster.is_healthy()
    restore_network()
    require_condition(wait_until(lambda: is_serving(mount_point), 20), f"no mount after the fault; exit_status={process.poll()}")
    return Result(has_mounted, f"a mount within {6 * LEASE_SECONDS} s", f"{has_mounted=}, {is_healthy=}")


enter_private_network()
run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--lease", f"{LEASE_SECONDS}s")
