#!/usr/bin/env python3
"""A mount is unmounted while a running container has it as an overlayfs lower layer.

Correct: the unmount is refused, or the container's reads keep working. WITHOUT_TRIGGER=1 uses a bind mount instead.
"""
import os
import time

from harness import Cluster, Result, compare_values, describe_content, run_command, run_reproduction, unmount_path, write_synced
from support_operations import HAS_TRIGGER

CONTENT = b"layer content"


def check_behavior(cluster: Cluster) -> Result:
    layer = cluster.mounts[0] / "layer"
    layer.mkdir()
    write_synced(layer / "file", CONTENT)
    if HAS_TRIGGER:
        root = cluster.mount_overlay("container", layer)
    else:
        root = cluster.make_local_directory("bind")
        run_command("mount", "--bind", layer, root)
    os.chdir(root)
    outcomes = [describe_content(root / "file", CONTENT)]
    print(f"is_unmounted={unmount_path(cluster.mounts[0], 0)}")
    for _ in range(3):
        time.sleep(2)
        outcomes.append(describe_content(root / "file", CONTENT))
    return compare_values(["intact"] * 4, outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
