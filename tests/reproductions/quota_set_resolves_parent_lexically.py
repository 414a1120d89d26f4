#!/usr/bin/env python3
"""Q1, Q4: `quota set DIR` limits the directory that DIR names for every other program.

`current` is a symbolic link to releases/v2, so `current/../cache` is releases/cache. Correct: the command fails, or
`quota get` of the same path shows the limit. WITHOUT_TRIGGER=1 names releases/v2 instead of the link.
"""
import os

from harness import CAPFS, Result, run_command, run_reproduction
from support_quota import list_quotas


def check_behavior(cluster):
    mount = cluster.mounts[0]
    for name in ("releases/v2", "releases/cache", "cache"):
        (mount / name).mkdir(parents=True)
    (mount / "current").symlink_to("releases/v2")
    path = f"{mount}/{'releases/v2' if os.environ.get('WITHOUT_TRIGGER') else 'current'}/../cache"
    result = run_command(CAPFS, "quota", "set", path, "--bytes", "1GB", "--cluster", cluster.cluster_file, check=False)
    limited_names = [name for name in ("releases/cache", "cache")
                     if list_quotas(mount / name)]
    return Result(limited_names == ([] if result.returncode else ["releases/cache"]), "a failure or releases/cache",
                  f"exit {result.returncode}, limited_names={limited_names}")


run_reproduction(check_behavior, "--mounts", "1")
