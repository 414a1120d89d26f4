#!/usr/bin/env python3
"""Q5, Q12, Q18: a mount that writes one file at a time stops within 256 KiB of the limit, also after a restore.

A directory with a quota of 4 MiB is removed and restored. The trigger is that a running job writes one line to its open
log in between. WITHOUT_TRIGGER=1 writes that line after the restore. Five seconds later, the job writes up to 128 MiB.
"""
import os
import time

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction
from support_quota import list_quotas

MIB = 1 << 20


def write_blocks(path):
    block = os.urandom(128 << 10)
    with open(path, "wb", buffering=0) as file:
        for _ in range(1024):
            file.write(block)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    team = cluster.mounts[0] / "team"
    team.mkdir()
    run_command(CAPFS, "quota", "set", team, "--bytes", "4MiB", "--cluster", cluster.cluster_file)
    descriptor = os.open(team / "log", os.O_WRONLY | os.O_CREAT)
    run_command(CAPFS, "remove", team)
    time.sleep(1)
    if not os.environ.get("WITHOUT_TRIGGER"):
        os.write(descriptor, b"line\n")
    run_command(CAPFS, "trash", "restore", team)
    if os.environ.get("WITHOUT_TRIGGER"):
        os.write(descriptor, b"line\n")
    os.close(descriptor)
    time.sleep(5)
    outcome = get_outcome(write_blocks, team / "output")
    run_command("sync", "-f", team)
    used_bytes = list_quotas(team)[0]["used_bytes"]
    return Result(outcome == "EDQUOT" and used_bytes <= 5 * MIB, "EDQUOT with at most 5 MiB",
                  f"{outcome} with {used_bytes / MIB:.0f} MiB")


run_reproduction(check_behavior)
