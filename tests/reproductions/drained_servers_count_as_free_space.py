#!/usr/bin/env python3
"""H6, F9: below 5% of available space, the servers purge the trash early.

Three of six data servers are drained, and not yet removed. A job needs the space that a removed tree holds. Correct:
its write succeeds once the shortage has lasted a minute, because the trash is purged. WITHOUT_TRIGGER=1 also removes the
drained servers.
"""
# Slow: the shortage lasts for a minute
import os
import time

from harness import CAPFS, Cluster, Result, get_outcome, run_command, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command

MIB = 1 << 20
DRAINED_NAMES = ("data-0", "data-1", "data-2")


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    run_administrator_command(cluster, "server", "drain", *DRAINED_NAMES, "--wait")
    if not HAS_TRIGGER:
        run_administrator_command(cluster, "server", "remove", *DRAINED_NAMES)
    (mount / "old").mkdir()
    write_synced(mount / "old" / "image", os.urandom(60 * MIB))
    run_command(CAPFS, "remove", mount / "old")
    with open(mount / "new", "wb", buffering=0) as file:
        get_outcome(file.write, os.urandom(50 * MIB))
        is_saved = wait_until(lambda: time.sleep(1) or get_outcome(os.fsync, file.fileno()) is None, 150)
        space = os.statvfs(mount)
        actual = {"fsync": get_outcome(os.fsync, file.fileno()),
                  "df_available_percent": 100 * space.f_bavail // space.f_blocks}
        file.truncate(0)
    return Result(is_saved, "a successful fsync", actual)


run_reproduction(check_behavior, "--mounts", "1", "--data-servers", "6", timeout_seconds=300,
                 disk_sizes={f"data-{index}": "96M" for index in range(6)})
