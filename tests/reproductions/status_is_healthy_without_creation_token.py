#!/usr/bin/env python3
"""`capfs status` does not call a cluster healthy that lets every mount wait for the creation token.

All servers restart with empty disks. Correct: `status` exits with an error, or a new mount serves.
WITHOUT_TRIGGER=1 creates the token.
"""
import shutil
import signal

from harness import ChildCall, Cluster, Result, run_reproduction, wait_until
from support_clients import HAS_TRIGGER, start_client


def can_mount(cluster: Cluster) -> bool:
    return start_client(cluster, "worker")[0] is not None


def check_behavior(cluster: Cluster) -> Result:
    names = [f"{role}-{index}" for role in ("metadata", "data") for index in range(3)]
    for name in names:
        cluster.stop_process(name, signal.SIGKILL)
        shutil.rmtree(cluster.get_state_directory(name))
    for name in names:
        cluster.start_process(name)
    if not HAS_TRIGGER:
        (cluster.get_state_directory("metadata-2") / "new-file-system").touch()
    is_healthy = wait_until(cluster.is_healthy)
    is_mounted = is_healthy and ChildCall(can_mount, cluster).wait_for_outcome(20) is True
    return Result(is_healthy == is_mounted, "is_healthy == is_mounted",
                  f"is_healthy={is_healthy} is_mounted={is_mounted}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "0")
