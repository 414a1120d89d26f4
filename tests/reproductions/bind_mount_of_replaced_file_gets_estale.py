#!/usr/bin/env python3
# Expected failure: KB130
"""A bind mount of a file, or an O_PATH descriptor, stays usable after another mount has replaced the file.

Correct: 5 s after the rename, both read the replaced file's content, as on a local file system, or the new content.
WITHOUT_TRIGGER=1 keeps a second hard link to the replaced file.
"""
import os
import time
from pathlib import Path

from harness import Result, get_outcome, run_command, run_reproduction, write_synced

HAS_TRIGGER = os.environ.get("WITHOUT_TRIGGER") != "1"


def check_behavior(cluster):
    first, second = cluster.mounts
    for name in ("bound", "referenced"):
        write_synced(first / name, b"old")
        if not HAS_TRIGGER:
            os.link(first / name, first / f"{name}.link")
    container_path = cluster.base_directory / "container-file"
    container_path.touch()
    run_command("mount", "--bind", second / "bound", container_path)
    descriptor = os.open(second / "referenced", os.O_PATH)
    container_path.read_bytes()
    for name in ("bound", "referenced"):
        write_synced(first / "temporary", b"new")
        (first / "temporary").rename(first / name)
    time.sleep(5)
    actual = {"bind_mount": get_outcome(container_path.read_bytes),
              "o_path": get_outcome(Path(f"/proc/self/fd/{descriptor}").read_bytes)}
    return Result(all(content in (b"old", b"new") for content in actual.values()), "b'old' or b'new'", actual)


run_reproduction(check_behavior, has_control=True)
