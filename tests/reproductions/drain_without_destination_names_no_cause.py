#!/usr/bin/env python3
"""O17, O18, O40: a drain is refused if the space does not suffice, and `progress` names what blocks a move.

One of three data servers is replaced by a server with a smaller disk. The other two have much free space, but are
already members of every copyset. Correct: the drain is refused, finishes, or `progress` names an obstacle.
No copyset fits, so the new disk never becomes full. WITHOUT_TRIGGER=1 uses a large disk.
"""
import os
import re

from harness import Cluster, Result, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, query_json, run_administrator_command

DISK_SIZES = {"data-0": "768M", "data-1": "768M", "data-2": "768M", "data-3": "16M" if HAS_TRIGGER else "768M"}


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "image", os.urandom(256 << 20))
    host = re.search(r"127\.\d+\.\d+\.\d+", cluster.cluster_file.read_text())[0]
    run_administrator_command(cluster, "server", "add", "data-3", "--role", "data", "--address", f"{host}:21003",
                              "--failure-domain", "data-3")
    cluster.start_process("data-3")
    run_administrator_command(cluster, "progress", "--wait")
    expected = "a refusal, a finished drain or an obstacle"
    drain = run_administrator_command(cluster, "server", "drain", "data-0", check=False)
    if drain.returncode:
        return Result(True, expected, drain.stdout.strip())
    if wait_until(lambda: query_json(cluster, "progress")["is_finished"], 30):
        return Result(True, expected, "a finished drain")
    # An obstacle that appears only temporarily is a late reply, and not the cause.
    has_no_obstacle = wait_until(lambda: not query_json(cluster, "progress")["obstacles"], 20)
    return Result(not has_no_obstacle, expected, query_json(cluster, "progress"))


run_reproduction(check_behavior, "--mounts", "1", disk_sizes=DISK_SIZES, timeout_seconds=400)
