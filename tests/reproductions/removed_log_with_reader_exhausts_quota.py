#!/usr/bin/env python3
"""Q10, Q14: a removed open file counts nothing unless it is written again, and freed space is usable at once.

A job fills its quota with a log, which it removes and keeps open without another write. The trigger is that another
mount has the log open for reading, as `tail -f` does. WITHOUT_TRIGGER=1 has no reader.
"""
import os
import time

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction
from support_quota import list_quotas


def check_behavior(cluster: Cluster) -> Result:
    team, remote_team = (mount / "team" for mount in cluster.mounts)
    team.mkdir()
    run_command(CAPFS, "quota", "set", team, "--bytes", "4MiB", "--cluster", cluster.cluster_file)
    run_command(CAPFS, "policy", "set", team, "--trash-retention", "7d")
    descriptor = os.open(team / "log", os.O_WRONLY | os.O_CREAT)
    if not os.environ.get("WITHOUT_TRIGGER"):
        os.open(remote_team / "log", os.O_RDONLY)
    for _ in range(4):
        os.write(descriptor, os.urandom(1 << 20))
    (team / "log").unlink()
    time.sleep(7)  # Longer than the write-back delay.
    used_bytes = list_quotas(team)[0]["used_bytes"]
    outcome = get_outcome((team / "new").write_bytes, b"x")
    return Result(used_bytes == 0 and outcome == 1, "used_bytes=0, and a write of 1 byte succeeds",
                  f"used_bytes={used_bytes} write={outcome}")


run_reproduction(check_behavior)
