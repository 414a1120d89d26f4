#!/usr/bin/env python3
"""`capfs expire` removes the files below PATH whose mtime and ctime are both older than --older-than.

An old file has four names below PATH, as after `cp -al`. Nothing else changes it.
Correct: one run removes every name that --dry-run has listed. WITHOUT_TRIGGER=1 makes copies instead of links.
"""
import os
import time

from harness import Result, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    root = cluster.mounts[0] / "artifacts"
    paths = [root / f"build-{index}" / "image" for index in range(4)]
    for path in paths:
        path.parent.mkdir(parents=True)
        if HAS_TRIGGER and path != paths[0]:
            os.link(paths[0], path)
        else:
            write_synced(path, b"x" * 100_000)
    time.sleep(7)
    arguments = ("expire", "/artifacts", "--older-than", "5s")
    listed_count = run_administrator_command(cluster, *arguments, "--dry-run").stdout.count("/image")
    for _ in range(2):
        print(run_administrator_command(cluster, *arguments).stdout, end="")
    removed_count = sum(not path.exists() for path in paths)
    return Result(removed_count == listed_count == len(paths), f"{listed_count} names removed, as --dry-run listed",
                  f"{removed_count} removed by two runs")


run_reproduction(check_behavior, "--mounts", "1")
