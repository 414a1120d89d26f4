#!/usr/bin/env python3
"""H3, H9, S22: a subtree worker restores a link that it has removed, if all links of the file are in its subtree.

The file has nine links, and `rm -rf` takes a directory with all but the second. WITHOUT_TRIGGER=1 makes eight links.
With PREVIOUS_CAPFS=PROGRAM, that release creates the cluster and the file, which then has only two links.
CASE=distant puts the remaining link into another directory, on a cluster with three shards.
"""
# Variant: CASE=distant
import os
import shutil

from harness import CAPFS, compare_values, describe_content, describe_exit, run_command, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_operations import HAS_TRIGGER
from support_trash import run_capfs

PREVIOUS_CAPFS = os.environ.get("PREVIOUS_CAPFS")
IS_DISTANT = os.environ.get("CASE") == "distant"


def replace_program(cluster, old_program, new_program, keeps_data):
    run_command(old_program, "dev", "down", cluster.directory)
    if not keeps_data:
        shutil.rmtree(cluster.directory)
    run_command(new_program, "dev", "up", cluster.directory, "--mounts", "1")


def check_behavior(cluster):
    has_upgrade = PREVIOUS_CAPFS and HAS_TRIGGER
    if has_upgrade:
        replace_program(cluster, CAPFS, PREVIOUS_CAPFS, keeps_data=False)
    root = cluster.mounts[0] / "team"
    (root / "job").mkdir(parents=True)
    write_synced(root / "job/file", b"content")
    link_directory = root / "a/b/c" if IS_DISTANT else root
    link_directory.mkdir(parents=True, exist_ok=True)
    os.link(root / "job/file", link_directory / "published")
    for index in range(0 if PREVIOUS_CAPFS else 7 if HAS_TRIGGER else 6):
        os.link(root / "job/file", root / f"job/link-{index}")
    if has_upgrade:
        replace_program(cluster, PREVIOUS_CAPFS, CAPFS, keeps_data=True)
    run_command(CAPFS, "policy", "set", root, "--trash-retention", "1d")
    team = start_restricted_mount(cluster, "team", ["--subtree", "/team"])
    run_command("rm", "-rf", team / "job")
    outcome = describe_exit(run_capfs("trash", "restore", team / "job"))
    return compare_values(("ok", "intact"), (outcome, describe_content(team / "job/file", b"content")))


run_reproduction(check_behavior, "--mounts", "1", *(("--shards", "3") if IS_DISTANT else ()))
