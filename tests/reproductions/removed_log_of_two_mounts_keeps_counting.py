#!/usr/bin/env python3
"""Q9, Q10, Q14: a removed file that nobody has open counts nothing, and its space is usable at once.

Under a trash retention, two mounts append to one log. It is removed, one of them appends until the quota is exhausted,
and both close it. The trigger is the other mount's earlier write. WITHOUT_TRIGGER=1 makes both through one mount.
TIMEOUT_SECONDS=600 shows how long the usage remains.
"""
import os
import time

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction
from support_quota import list_quotas

MIB = 1 << 20
TIMEOUT_SECONDS = int(os.environ.get("TIMEOUT_SECONDS", 15))


def check_behavior(cluster: Cluster) -> Result:
    team, remote_team = (mount / "team" for mount in cluster.mounts)
    team.mkdir()
    run_command(CAPFS, "quota", "set", team, "--bytes", "4MiB", "--cluster", cluster.cluster_file)
    run_command(CAPFS, "policy", "set", team, "--trash-retention", "7d")
    flags = os.O_WRONLY | os.O_CREAT | os.O_APPEND
    first_directory = team if os.environ.get("WITHOUT_TRIGGER") else remote_team
    descriptors = [os.open(directory / "log", flags) for directory in (first_directory, team)]
    for descriptor in descriptors:
        os.write(descriptor, os.urandom(MIB))
    (team / "log").unlink()
    for _ in range(2):
        os.write(descriptors[1], os.urandom(MIB))
        os.fsync(descriptors[1])
    for descriptor in descriptors:
        os.close(descriptor)
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while (used_bytes := list_quotas(team)[0]["used_bytes"]) > 0 and time.monotonic() < deadline:
        time.sleep(1)
    entry_count = len(os.listdir(team))
    outcome = get_outcome((team / "new").write_bytes, b"x")
    return Result(used_bytes == 0 and outcome == 1, "used_bytes=0, and a write of 1 byte succeeds",
                  f"used_bytes={used_bytes} entry_count={entry_count} write={outcome}")


run_reproduction(check_behavior, timeout_seconds=TIMEOUT_SECONDS + 60)
