#!/usr/bin/env python3
# Expected failure: KB603
"""Q13: at the limit, a rename from outside gives EDQUOT.

The trigger is RENAME_EXCHANGE with the name inside the quota as its first path. WITHOUT_TRIGGER=1 swaps the arguments.
"""
import ctypes
import errno
import os

from harness import CAPFS, LIBC, Cluster, Result, compare_values, run_command, run_reproduction, write_synced

AT_FDCWD, RENAME_EXCHANGE = -100, 2


def check_behavior(cluster: Cluster) -> Result:
    team = cluster.mounts[0] / "team"
    team.mkdir()
    write_synced(team / "filler", os.urandom(2 << 20))
    write_synced(team / "current", b"small")
    write_synced(cluster.mounts[0] / "new", os.urandom(20 << 20))
    run_command(CAPFS, "quota", "set", team, "--bytes", "1MiB", "--cluster", cluster.cluster_file)
    paths = [bytes(team / "current"), bytes(cluster.mounts[0] / "new")]
    if os.environ.get("WITHOUT_TRIGGER"):
        paths.reverse()
    run_command("touch", team / "probe", check=False)
    result = LIBC.renameat2(AT_FDCWD, paths[0], AT_FDCWD, paths[1], RENAME_EXCHANGE)
    return compare_values("EDQUOT", errno.errorcode[ctypes.get_errno()] if result else "ok")


run_reproduction(check_behavior)
