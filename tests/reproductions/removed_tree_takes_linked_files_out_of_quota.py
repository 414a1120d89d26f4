#!/usr/bin/env python3
"""Q7, Q12, Q21: a file with a link below a quota counts for it after `capfs remove` of a tree with another link.

The trigger is `capfs remove` of a `cp -al` copy in the same quota. WITHOUT_TRIGGER=1 uses `rm -r`.
"""
import os
import time

from harness import (CAPFS, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction, wait_until, write_synced)
from support_quota import list_quotas

MIB = 1 << 20


def get_quota(directory):
    return list_quotas(directory)[0]


def append_blocks(path, block_count):
    for _ in range(block_count):
        write_synced(path, os.urandom(MIB), os.O_APPEND)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    team = cluster.mounts[0] / "team"
    (team / "current").mkdir(parents=True)
    run_command(CAPFS, "quota", "set", team, "--bytes", "8MiB", "--cluster", cluster.cluster_file)
    write_synced(team / "current/image", os.urandom(6 * MIB))
    run_command("cp", "-al", team / "current", team / "previous")
    require_condition(get_quota(team)["used_bytes"] == 6 * MIB, "used_bytes is not 6 MiB before the removal")
    if os.environ.get("WITHOUT_TRIGGER"):
        run_command("rm", "-r", team / "previous")
    else:
        run_command(CAPFS, "remove", team / "previous")
        time.sleep(2)
        run_command(CAPFS, "trash", "purge", team / "previous")
    image = cluster.mounts[1] / "team/current/image"
    require_condition(image.stat().st_nlink == 1, "st_nlink is not 1 after the removal")
    wait_until(lambda: get_quota(team)["used_bytes"] == 6 * MIB, 10)
    quota = get_quota(team)
    return compare_values({"used_bytes": 6 * MIB, "used_files": 2, "append_of_32_mib": "EDQUOT"},
                          {"used_bytes": quota["used_bytes"], "used_files": quota["used_files"],
                           "append_of_32_mib": get_outcome(append_blocks, image, 32)})


run_reproduction(check_behavior)
