#!/usr/bin/env python3
"""H2, H6 and docs/trash.md, When space is short: only as many entries go early as free the missing bytes.

The trash has three images of 16 MiB, and about 4 MiB are missing. A job still has the two oldest images open, so their purge
frees nothing. Correct: at most one entry is purged. With WITHOUT_TRIGGER=1, no image is open.
"""
# Slow: the shortage lasts for minutes
import os
import time

from harness import CAPFS, Result, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_trash import list_trash

MIB = 1 << 20


def get_margin_bytes(mount):
    space = os.statvfs(mount)
    return int(space.f_bavail - space.f_blocks / 20) * space.f_frsize


def check_behavior(cluster):
    jobs = cluster.mounts[0] / "jobs"
    jobs.mkdir()
    descriptors = []
    for index in range(3):
        write_synced(jobs / f"image-{index}", os.urandom(16 * MIB))
        if HAS_TRIGGER and index < 2:
            descriptors.append(os.open(jobs / f"image-{index}", os.O_RDONLY))
        run_command(CAPFS, "remove", jobs / f"image-{index}")
    time.sleep(8)
    run_command("fallocate", "-l", str(get_margin_bytes(jobs) + 4 * MIB), cluster.get_state_directory("data-0") / "filler")
    time.sleep(8)
    require_condition(get_margin_bytes(jobs) < 0, f"margin_bytes={get_margin_bytes(jobs)}")
    for _ in range(9):
        time.sleep(30)
        entry_count = len(list_trash(jobs))
        print(f"margin_mib={get_margin_bytes(jobs) / MIB:.1f} entry_count={entry_count}")
        if entry_count < 2:
            break
    return Result(entry_count >= 2, "at least 2 of 3 entries", entry_count)


run_reproduction(check_behavior, "--mounts", "1", "--data-servers", "1", "--reserved-space", "16MiB",
                 disk_sizes={"data-0": "400m"}, timeout_seconds=500)
