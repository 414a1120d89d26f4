#!/usr/bin/env python3
"""`capfs status` states the number of replicas that the chunks really have.

A cluster was created with one replica of each chunk. The operator raises data_replica_count to 3 in cluster.toml,
restarts every server and runs `rebalance --wait`.
Correct: a server refuses the change, or status does not claim more replicas than the file has.
WITHOUT_TRIGGER=1 leaves cluster.toml unchanged.
"""
import os
import re

from harness import CAPFS, Result, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, query_json, run_administrator_command


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "file", os.urandom(4 << 20))
    run_command(CAPFS, "dev", "down", cluster.directory)
    if HAS_TRIGGER:
        cluster.cluster_file.write_text(
            cluster.cluster_file.read_text().replace("data_replica_count = 1", "data_replica_count = 3"))
    if run_command(CAPFS, "dev", "up", cluster.directory, check=False, timeout=100).returncode:
        return Result(True, "a true replica count, or a refusal", "the servers refused to start")
    run_administrator_command(cluster, "rebalance", "--wait")
    status = run_administrator_command(cluster, "status", check=False)
    print(status.stdout, end="")
    claim = re.search(r"(\d+) replicas? of each chunk", status.stdout)
    replica_count = min(len(copyset["servers"]) for copyset in query_json(cluster, "inspect", "/file")["copysets"])
    return Result(status.returncode != 0 or not claim or int(claim[1]) <= replica_count,
                  f"no claim above replica_count={replica_count}", f"exit {status.returncode}: {claim and claim[0]}")


run_reproduction(check_behavior, "--mounts", "1", "--data-replicas", "1")
