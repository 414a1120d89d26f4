#!/usr/bin/env python3
"""H6: after a minute below 5% of available space, the servers purge trash entries without a retention.

A job has a file of 32 MiB open, which `trash purge` took before any shortage. The trash then gets three files of 16 MiB,
and other data leaves about 12 MiB missing. Correct: within 150 s an entry is purged. WITHOUT_TRIGGER=1 omits the open file.
"""
# Slow: the shortage lasts for minutes
import os
import time

from harness import CAPFS, Result, require_condition, run_command, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER
from support_trash import list_trash

MIB = 1 << 20


def get_margin_bytes(mount):
    space = os.statvfs(mount)
    return int(space.f_bavail - space.f_blocks / 20) * space.f_frsize


def check_behavior(cluster):
    jobs = cluster.mounts[0] / "jobs"
    jobs.mkdir()
    for index in range(3):
        write_synced(jobs / f"image-{index}", os.urandom(16 * MIB))
    if HAS_TRIGGER:
        write_synced(jobs / "base", os.urandom(32 * MIB))
        os.open(jobs / "base", os.O_RDONLY)
        run_command(CAPFS, "remove", jobs / "base")
        run_command(CAPFS, "trash", "purge", jobs / "base")
    for index in range(3):
        run_command(CAPFS, "remove", jobs / f"image-{index}")
    time.sleep(8)
    run_command("fallocate", "-l", str(get_margin_bytes(jobs) + 12 * MIB), cluster.get_state_directory("data-0") / "filler")
    has_purged = wait_until(lambda: time.sleep(1) or len(list_trash(jobs)) < 3, 150)
    margin_mib = get_margin_bytes(jobs) / MIB
    require_condition(has_purged or margin_mib < 0, f"margin_mib={margin_mib}")
    return Result(has_purged, "fewer than 3 entries", f"entry_count={len(list_trash(jobs))} margin_mib={margin_mib:.1f}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1", "--data-servers", "1", "--reserved-space", "16MiB",
                 disk_sizes={"data-0": "400m"}, timeout_seconds=300)
