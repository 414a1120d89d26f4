#!/usr/bin/env python3
"""A worker's open file is moved out of its subtree, overwritten, and removed with its directory. No fault.

Correct: the worker cannot read the new content. WITHOUT_TRIGGER=1 keeps the directory.
"""
import os

from harness import Cluster, Result, get_outcome, run_reproduction, wait_until, write_synced
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    (root / "team").mkdir()
    (root / "private").mkdir()
    write_synced(root / "team/file", b"public")
    descriptor = os.open(start_restricted_mount(cluster, "team", ["--subtree", "/team"]) / "file", os.O_RDONLY)
    os.rename(root / "team/file", root / "private/file")
    write_synced(root / "private/file", b"secret")
    (root / "private/file").unlink()
    if HAS_TRIGGER:
        (root / "private").rmdir()
    wait_until(lambda: isinstance(get_outcome(os.pread, descriptor, 6, 0), bytes), 12)
    actual = get_outcome(os.pread, descriptor, 6, 0)
    return Result(isinstance(actual, str), "an error", actual)


run_reproduction(check_behavior, "--mounts", "1")
