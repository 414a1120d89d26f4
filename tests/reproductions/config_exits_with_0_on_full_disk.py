#!/usr/bin/env python3
"""`capfs config > current.toml && mv current.toml farm/cluster.toml` never installs a truncated file.

That line is from "Drain and remove servers". The administrator's directory is on a full disk.
Correct: the command fails, and cluster.toml keeps its content. WITHOUT_TRIGGER=1 leaves free space.
"""
import shutil

from harness import CAPFS, Result, run_command, run_reproduction
from support_operations import HAS_TRIGGER


def check_behavior(cluster):
    directory = cluster.make_local_directory("administrator")
    run_command("mount", "-t", "tmpfs", "-o", "size=1M", "tmpfs", directory)
    shutil.copytree(cluster.directory / "credentials", directory / "farm" / "credentials")
    shutil.copy(cluster.cluster_file, directory / "farm")
    if HAS_TRIGGER:
        run_command("dd", "if=/dev/zero", f"of={directory / 'filler'}", "bs=4k", check=False)
    result = run_command("sh", "-c", '"$0" config --cluster farm/cluster.toml > current.toml && '
                         "mv current.toml farm/cluster.toml", CAPFS, cwd=directory, check=False)
    content = (directory / "farm" / "cluster.toml").read_text()
    return Result("cluster_id" in content, "a cluster.toml with cluster_id",
                  f"exit status {result.returncode}, and a cluster.toml of {len(content)} bytes")


run_reproduction(check_behavior, "--mounts", "0")
