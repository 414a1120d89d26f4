#!/usr/bin/env python3
"""Q18: a mount that writes one file at a time stops within 256 KiB of the limit, plus the write that crosses it.

One thread writes files of 64 MiB in calls of 128 KiB, and closes each before it creates the next. The trigger is
that a closed file is still being committed, which each of up to 10 rounds can hit.
WITHOUT_TRIGGER=1 syncs each file before its close.
"""
import os

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction
from support_quota import list_quotas

MIB = 1 << 20
LIMIT = 64 * MIB
ROUND_COUNT = 10


def write_files(directory):
    block = os.urandom(128 << 10)
    for index in range(10):
        with open(directory / f"part-{index}", "wb", buffering=0) as file:
            for _ in range(64 * MIB // len(block)):
                file.write(block)
            if os.environ.get("WITHOUT_TRIGGER"):
                os.fsync(file.fileno())


def run_round(cluster: Cluster, round_index: int) -> Result:
    team = cluster.mounts[0] / f"team-{round_index}"
    team.mkdir()
    run_command(CAPFS, "quota", "set", team, "--bytes", str(LIMIT), "--cluster", cluster.cluster_file)
    outcome = get_outcome(write_files, team)
    run_command("sync", "-f", team)
    used_bytes = list_quotas(team)[0]["used_bytes"]
    return Result(outcome == "EDQUOT" and used_bytes <= LIMIT + MIB, "EDQUOT with at most 65 MiB",
                  f"{outcome} with {used_bytes / MIB:.0f} MiB")


def check_behavior(cluster: Cluster) -> Result:
    for round_index in range(ROUND_COUNT):
        if not (result := run_round(cluster, round_index)).is_correct:
            break
    return result


run_reproduction(check_behavior)
