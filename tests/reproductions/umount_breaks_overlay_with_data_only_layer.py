#!/usr/bin/env python3
# Expected failure: KB207
"""A mount is unmounted while a running container has it as a data-only overlayfs layer, as composefs does.

Correct: the unmount is refused, or the container's reads keep working. WITHOUT_TRIGGER=1 makes it a regular lower layer.
"""
import os
import time

from harness import Cluster, Result, compare_values, describe_content, run_command, run_reproduction, unmount_path, write_synced

CONTENT = b"layer content"
SEPARATOR = ":" if os.environ.get("WITHOUT_TRIGGER") == "1" else "::"


def check_behavior(cluster: Cluster) -> Result:
    layer = cluster.mounts[0] / "objects"
    layer.mkdir()
    write_synced(layer / "object", CONTENT)
    metadata, root = cluster.make_local_directory("metadata"), cluster.make_local_directory("root")
    (metadata / "file").touch()
    os.truncate(metadata / "file", len(CONTENT))
    os.setxattr(metadata / "file", "trusted.overlay.metacopy", b"")
    os.setxattr(metadata / "file", "trusted.overlay.redirect", b"/object")
    run_command("mount", "-t", "overlay", "overlay", root, "-o", f"metacopy=on,lowerdir={metadata}{SEPARATOR}{layer}")
    os.chdir(root)
    outcomes = [describe_content(root / "file", CONTENT)]
    print(f"is_unmounted={unmount_path(cluster.mounts[0], 0)}")
    for _ in range(3):
        time.sleep(2)
        outcomes.append(describe_content(root / "file", CONTENT))
    return compare_values(["intact"] * 4, outcomes)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
