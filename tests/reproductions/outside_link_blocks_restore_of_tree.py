#!/usr/bin/env python3
"""H3, H13: what `rm -rf` took under a retention is restorable, also on a subtree mount.

One of a tree's 20 files has a second link outside the subtree, which the worker may not restore.
Correct: the other 19 files return, and the command names that one and exits with 1. An unrestricted mount restores it.
CASE=descendants keeps the directory, and has 40 more files. With CASE=unrecorded the file has ten links outside, more than its inode records.
WITHOUT_TRIGGER=1 makes no link.
"""
# Variant: CASE=descendants
# Variant: CASE=unrecorded
import os

from harness import CAPFS, compare_values, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER
from support_trash import run_capfs

CASE = os.environ.get("CASE")


def check_behavior(cluster):
    mount = cluster.mounts[0]
    (mount / "team").mkdir()
    run_command(CAPFS, "policy", "set", mount / "team", "--trash-retention", "1d")
    team = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    (team / "job").mkdir()
    # The command sends 24 names at a time, in descending order.
    names = [f"file-{index}" for index in range(20)] + [f"extra-{index}" for index in range(40 if CASE == "descendants" else 0)]
    for name in names:
        write_synced(team / "job" / name, b"content")
    if HAS_TRIGGER:
        for index in range(10 if CASE == "unrecorded" else 1):
            os.link(mount / "team/job/file-0", mount / f"published-{index}")
    run_command("rm", "-rf", *((team / "job").iterdir() if CASE == "descendants" else [team / "job"]))
    restore = run_capfs("trash", "restore", team / "job")
    print("restore:", describe_exit(restore))
    actual = {"contents": {describe_content(team / "job" / name, b"content") for name in names[1:]},
              "exit_status": restore.returncode, "names_file": "job/file-0" in restore.stdout,
              "has_linked_file": (team / "job/file-0").exists()}
    run_capfs("trash", "restore", mount / "team/job/file-0")
    actual["linked_content"] = describe_content(mount / "team/job/file-0", b"content")
    return compare_values({"contents": {"intact"}, "exit_status": int(HAS_TRIGGER), "names_file": HAS_TRIGGER,
                           "has_linked_file": not HAS_TRIGGER, "linked_content": "intact"}, actual)


run_reproduction(check_behavior, "--mounts", "1")
