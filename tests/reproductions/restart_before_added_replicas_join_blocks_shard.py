#!/usr/bin/env python3
# Variant: CASE=7
"""KB829: a change of the servers survives crashes, and a shard serves once all servers run (docs/operations.md; O14).

A cluster grows from one metadata server and replica to three. Before the new servers have started, the old one is
restarted with SIGTERM. The new ones then start too. CASE=7 grows from three to seven.
With WITHOUT_TRIGGER=1, the new servers start and join before the restart.
"""
import os
import time

from harness import Result, require_condition, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, query_json, run_administrator_command, start_processes, stop_processes

OLD_COUNT, NEW_COUNT = (3, 7) if os.environ.get("CASE") == "7" else (1, 3)
OLD_NAMES = [f"metadata-{index}" for index in range(OLD_COUNT)]
NEW_NAMES = [f"metadata-{index}" for index in range(OLD_COUNT, NEW_COUNT)]
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", "20"))


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", b"content")
    host = query_json(cluster, "server", "list")[0]["address"].partition(":")[0]
    for index, name in enumerate(NEW_NAMES):
        run_administrator_command(cluster, "server", "add", name, "--role", "metadata", "--address",
                                  f"{host}:{24000 + index}", "--failure-domain", name)
    run_administrator_command(cluster, "set-shards", "--replicas", str(NEW_COUNT))
    if not HAS_TRIGGER:
        start_processes(cluster, NEW_NAMES)
        run_administrator_command(cluster, "progress", "--wait")
    time.sleep(1)
    stop_processes(cluster, OLD_NAMES)
    start_processes(cluster, OLD_NAMES)
    # An added server needs the topology of an old one in order to start.
    require_condition(wait_until(lambda: any(replica["state"] in ("waiting", "leader") for replica in query_json(
        cluster, "status")["shards"][0]["replicas"]), TIMEOUT_SECONDS), "no old server has started")
    start_processes(cluster, NEW_NAMES)
    is_available = wait_until(lambda: time.sleep(0.5) or query_json(cluster, "status")["metadata"]["is_available"],
                              TIMEOUT_SECONDS)
    return Result(is_available, f"a leader within {TIMEOUT_SECONDS} s",
                  "a leader" if is_available else query_json(cluster, "status")["problems"][:2])


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--metadata-servers", str(OLD_COUNT))
