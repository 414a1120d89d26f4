#!/usr/bin/env python3
"""Every server of an outdated cluster.toml starts with an empty disk, while the servers that were added later are down.

A cluster grows from one metadata server and one data server to three of each. All lose power, and only the first two
start again. Correct: a new mount reads the synced file, blocks or fails with an error other than ENOENT.
WITHOUT_TRIGGER=1 keeps the disk of the data server.
"""
import re
import shutil
import signal

from harness import CAPFS, ChildCall, Cluster, Result, describe_content, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command, stop_processes, wait_until_healthy

CONTENT = b"saved content"
ROLE_PORTS = {"metadata": 9100, "data": 9120}


def check_behavior(cluster: Cluster) -> Result:
    host = re.search(r'address = "(.*):', cluster.cluster_file.read_text())[1]
    for index in (1, 2):
        for role, port in ROLE_PORTS.items():
            run_administrator_command(cluster, "server", "add", f"{role}-{index}", "--role", role, "--address",
                                      f"{host}:{port + index}", "--failure-domain", f"rack-{index}")
            cluster.start_process(f"{role}-{index}")
    run_administrator_command(cluster, "set-shards", "--replicas", "3", "--wait")
    wait_until_healthy(cluster)
    path = cluster.mounts[0] / "old-file"
    write_synced(path, CONTENT)
    stop_processes(cluster, ["client-0"])

    stop_processes(cluster, [f"{role}-{index}" for role in ROLE_PORTS for index in range(3)], signal.SIGKILL)
    for name in ("metadata-0", "data-0") if HAS_TRIGGER else ("metadata-0",):
        shutil.rmtree(cluster.get_state_directory(name))
    for name in ("metadata-0", "data-0", "client-0"):
        if run_command(CAPFS, "dev", "start", cluster.directory, name, check=False).returncode:
            return Result(True, "no ENOENT for a synced file", f"{name} refused to start")
    outcome = ChildCall(describe_content, path, CONTENT).wait_for_outcome(30)
    return Result(outcome != "ENOENT", "no ENOENT for a synced file", outcome)


run_reproduction(check_behavior, "--metadata-servers", "1", "--data-servers", "1", "--shards", "1", "--mounts", "1")
