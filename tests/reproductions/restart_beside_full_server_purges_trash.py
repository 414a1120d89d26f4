#!/usr/bin/env python3
"""H2, H6: unexpired trash entries are purged only while less than 5% of the data servers' space is available.

One of four data servers has a small disk, which is full. Another one is then down for 15 s, as for a reboot. Over 90%
of the space is available all the time, so every entry must remain. WITHOUT_TRIGGER=1 stops no server.
With CASE=long, the server is down for 90 s, which is longer than a shortage must last.
"""
# Slow: a server is down for 90 s
# Variant: CASE=long
import os
import time

from harness import (CAPFS, Cluster, Result, compare_values, require_condition, run_command, run_reproduction,
                     write_synced)
from support_trash import list_trash

ENTRY_COUNT = 200


def get_available_percent(mount_point):
    space = os.statvfs(mount_point)
    return 100 * space.f_bavail // space.f_blocks


def check_behavior(cluster: Cluster) -> Result:
    jobs = cluster.mounts[0] / "jobs"
    jobs.mkdir()
    for index in range(ENTRY_COUNT):
        write_synced(jobs / f"result-{index}", os.urandom(1 << 16))
        run_command(CAPFS, "remove", jobs / f"result-{index}")
    cluster.fill_disk("data-3")
    time.sleep(8)
    require_condition(len(list_trash(jobs)) == ENTRY_COUNT, "entries were purged before the restart")
    has_trigger = not os.environ.get("WITHOUT_TRIGGER")
    if has_trigger:
        cluster.stop_process("data-0")
    for _ in range(30 if os.environ.get("CASE") == "long" else 5):
        time.sleep(3)
        percent = get_available_percent(jobs)
        print(f"available_percent={percent} entry_count={len(list_trash(jobs))}")
        require_condition(percent > 50, f"available_percent={percent}")
    if has_trigger:
        cluster.start_process("data-0")
    return compare_values(ENTRY_COUNT, len(list_trash(jobs)))


run_reproduction(check_behavior, "--data-servers", "4", "--reserved-space", "16MiB", timeout_seconds=300,
                 disk_sizes={"data-0": "4g", "data-1": "4g", "data-2": "4g", "data-3": "128m"})
