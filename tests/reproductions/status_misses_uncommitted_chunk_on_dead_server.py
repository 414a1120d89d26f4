#!/usr/bin/env python3
# Slow: a dead data server is replaced after 30 s
"""A job writes while data-2 is down. Before its fsync, data-0 loses its disk, and data-1 crashes and is replaced.

Correct: the fsync fails, the read does not fail with EIO, or `status` is not healthy.
WITHOUT_TRIGGER=1 syncs the file before the two crashes.
"""
import os
import re
import signal
import time

from harness import ChildCall, Cluster, Result, describe_content, run_reproduction, wait_until
from support_data import HAS_TRIGGER, MIB, get_metric, restart_with_empty_disk, run_capfs

CONTENT = os.urandom(4 * MIB)


def check_behavior(cluster: Cluster) -> Result:
    cluster.stop_process("data-2", signal.SIGKILL)
    descriptor = os.open(cluster.mounts[0] / "image", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, CONTENT)
    if not HAS_TRIGGER:
        os.fsync(descriptor)
    wait_until(lambda: get_metric(cluster, "client-0", "capfs_client_uploaded_bytes_total") >= len(CONTENT))
    cluster.stop_process("data-1", signal.SIGKILL)
    restart_with_empty_disk(cluster, "data-0")
    cluster.start_process("data-2")
    host = re.search(r"address = .([\d.]+):", cluster.cluster_file.read_text())[1]
    run_capfs(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:9123", "--failure-domain", "data-3")
    cluster.start_process("data-3")
    is_healthy = wait_until(lambda: time.sleep(1) or cluster.is_healthy(), 60)
    fsync_outcome = ChildCall(os.fsync, descriptor).wait_for_outcome(20) or "ok"
    state = ChildCall(describe_content, cluster.mounts[1] / "image", CONTENT).wait_for_outcome(30)
    actual = {"fsync": fsync_outcome, "read": state, "is_healthy": is_healthy and cluster.is_healthy()}
    return Result(actual != {"fsync": "ok", "read": "EIO", "is_healthy": True}, "no EIO in a synced file of a healthy cluster", actual)


run_reproduction(check_behavior, "--shards", "1", "--metrics", "--write-back-delay", "10m", "--peers", "off", timeout_seconds=300)
