#!/usr/bin/env python3
"""H3, H13: what `rm -rf` took under a retention is restorable, also on a subtree mount.

One of a tree's 20 files has a second link outside the subtree, which the worker may not restore.
Correct: the other 19 files return. WITHOUT_TRIGGER=1 makes no link.
"""
# Expected failure: KB722
import os

from harness import CAPFS, compare_values, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER
from support_trash import run_capfs


def check_behavior(cluster):
    mount = cluster.mounts[0]
    (mount / "team").mkdir()
    run_command(CAPFS, "policy", "set", mount / "team", "--trash-retention", "1d")
    team = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    (team / "job").mkdir()
    for index in range(20):
        write_synced(team / f"job/file-{index}", b"content")
    if HAS_TRIGGER:
        os.link(mount / "team/job/file-0", mount / "published")
    run_command("rm", "-rf", team / "job")
    for options in ([], [], ["--within", "1h"]):
        print("restore:", describe_exit(run_capfs("trash", "restore", team / "job", *options)))
    return compare_values({"intact"}, {describe_content(team / f"job/file-{index}", b"content") for index in range(1, 20)})


run_reproduction(check_behavior, "--mounts", "1")
