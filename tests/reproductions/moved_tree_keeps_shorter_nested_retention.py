#!/usr/bin/env python3
"""H5, H3: a tree that is moved into a directory gets at least its retention.

A staging tree has a retention of 7 days, except for its build directory. It is published into a directory with 7 days.
Correct: the build directory is restorable after `rm -r`. With WITHOUT_TRIGGER=1, the staging tree has 6 days.
"""
import os
import time

from harness import CAPFS, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER


def check_behavior(cluster):
    releases, staging = (cluster.mounts[0] / name for name in ("releases", "staging"))
    releases.mkdir()
    (staging / "build").mkdir(parents=True)
    if os.environ.get("CASE") == "equal_parent":
        run_command(CAPFS, "policy", "set", cluster.mounts[0], "--trash-retention", "7d")
    run_command(CAPFS, "policy", "set", releases, "--trash-retention", "7d")
    run_command(CAPFS, "policy", "set", staging, "--trash-retention", "7d" if HAS_TRIGGER else "6d")
    run_command(CAPFS, "policy", "set", staging / "build", "--no-trash")
    write_synced(staging / "build/program", b"content")
    staging.rename(releases / "v1")
    time.sleep(5)
    run_command("rm", "-r", releases / "v1")
    run_command(CAPFS, "trash", "restore", releases / "v1")
    return compare_values("intact", describe_content(releases / "v1/build/program", b"content"))


run_reproduction(check_behavior, "--mounts", "1")
