#!/usr/bin/env python3
# Expected failure: KB602
"""Q10, Q12: a removed open file counts for its quota once it is written again, so a job cannot fill the cluster by it.

The trigger is a trash retention on the directory. WITHOUT_TRIGGER=1 sets none.
"""
import os

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction


def write_blocks(descriptor, block_count):
    for _ in range(block_count):
        os.write(descriptor, os.urandom(1 << 20))
        os.fsync(descriptor)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    team = cluster.mounts[0] / "team"
    team.mkdir()
    run_command(CAPFS, "quota", "set", team, "--bytes", "4MiB", "--cluster", cluster.cluster_file)
    if not os.environ.get("WITHOUT_TRIGGER"):
        run_command(CAPFS, "policy", "set", team, "--trash-retention", "7d")
    descriptor = os.open(team / "temporary", os.O_WRONLY | os.O_CREAT)
    (team / "temporary").unlink()
    return compare_values("EDQUOT", get_outcome(write_blocks, descriptor, 64))


run_reproduction(check_behavior)
