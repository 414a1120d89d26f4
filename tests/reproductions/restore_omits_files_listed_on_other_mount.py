#!/usr/bin/env python3
"""H13 and docs/trash.md, Restoring: a restore omits only files that their creator removed before any listing.

A process saves three results. Another mount lists and reads them. The process then removes them by name, and their directory.
Correct: `trash restore` of the directory returns them. WITHOUT_TRIGGER=1 lists them on the creator's mount.
"""
# Expected failure: KB751
from harness import CAPFS, compare_values, describe_content, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_trash import run_capfs

NAMES = ["result-1", "result-2", "result-3"]


def check_behavior(cluster):
    run_command(CAPFS, "policy", "set", cluster.mounts[0], "--trash-retention", "7d")
    directory = cluster.mounts[0] / "job"
    directory.mkdir()
    for name in NAMES:
        write_synced(directory / name, b"content")
    run_command("grep", "-r", "content", cluster.mounts[int(HAS_TRIGGER)] / "job")
    for name in NAMES:
        (directory / name).unlink()
    directory.rmdir()
    result = run_capfs("trash", "restore", directory)
    print(f"exit_status={result.returncode} {result.stdout}")
    return compare_values(["intact"] * 3, [describe_content(directory / name, b"content") for name in NAMES])


run_reproduction(check_behavior)
