#!/usr/bin/env python3
# Variant: CASE=data
"""A mount is paused while the metadata servers are replaced as in docs/operations.md (O14, F16).

Its cluster.toml is updated, and the data servers know the new metadata server.
Correct: after the pause, it reads a synced file within 20 s.
With CASE=data, one of three data servers is paused instead, and the cluster must become healthy.
With WITHOUT_TRIGGER=1, the pause ends just before the old server is removed and stopped.
"""
import os
import signal
import time

from harness import ChildCall, Result, describe_content, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, query_json, run_administrator_command

TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "20"))
PAUSED_NAME = "data-2" if os.environ.get("CASE") == "data" else "client-1"


def check_behavior(cluster):
    content = os.urandom(2 << 20)
    write_synced(cluster.mounts[0] / "file", content)
    [old_server] = [server for server in query_json(cluster, "server", "list") if server["role"] == "metadata"]
    host, port = old_server["address"].split(":")
    cluster.send_signal(PAUSED_NAME, signal.SIGSTOP)
    # The reply to a poll that began before the pause would have the next topology.
    time.sleep(1)
    run_administrator_command(cluster, "server", "add", "metadata-1", "--role", "metadata", "--address", f"{host}:{int(port) + 50}")
    cluster.start_process("metadata-1")
    run_administrator_command(cluster, "server", "drain", "metadata-0", "--wait")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    if not HAS_TRIGGER:
        cluster.send_signal(PAUSED_NAME, signal.SIGCONT)
    time.sleep(3)
    run_administrator_command(cluster, "server", "remove", "metadata-0")
    cluster.cluster_file.write_text(run_administrator_command(cluster, "config").stdout)
    cluster.stop_process("metadata-0")
    cluster.send_signal(PAUSED_NAME, signal.SIGCONT)
    if PAUSED_NAME == "client-1":
        outcome = ChildCall(describe_content, cluster.mounts[1] / "file", content).wait_for_outcome(TIMEOUT_SECONDS)
        return Result(outcome == "intact", "intact", f"{outcome}, is_healthy={cluster.is_healthy()}")
    is_healthy = wait_until(lambda: time.sleep(0.5) or cluster.is_healthy(), TIMEOUT_SECONDS)
    status_lines = run_administrator_command(cluster, "status", check=False).stdout.partition("\n\n")[0].split("\n")
    return Result(is_healthy, "a healthy cluster", " ".join(map(str.strip, status_lines)))


run_reproduction(check_behavior, "--metadata-servers", "1", "--shards", "1", "--lease", "3s")
