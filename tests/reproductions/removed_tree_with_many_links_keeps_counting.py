#!/usr/bin/env python3
# Expected failure: KB785
"""Q10: what is in the trash counts nothing.

A job's tree has one file with 9 links, and `capfs remove` takes the tree. With WITHOUT_TRIGGER=1 the file has 8 links.
"""
import os

from harness import CAPFS, compare_values, run_command, run_reproduction, wait_until, write_synced
from support_quota import list_quotas


def check_behavior(cluster):
    team = cluster.mounts[0] / "team"
    (team / "job").mkdir(parents=True)
    run_command(CAPFS, "quota", "set", team, "--bytes", "8MiB", "--cluster", cluster.cluster_file)
    write_synced(team / "job/file", b"content")
    for index in range(7 if os.environ.get("WITHOUT_TRIGGER") else 8):
        os.link(team / "job/file", team / f"job/link-{index}")
    run_command(CAPFS, "remove", team / "job")
    wait_until(lambda: not list_quotas(team)[0]["is_counting"], 30)
    return compare_values(0, list_quotas(team)[0]["used_bytes"])


run_reproduction(check_behavior, "--mounts", "1")
