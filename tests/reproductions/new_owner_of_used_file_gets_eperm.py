#!/usr/bin/env python3
"""After another mount's chown has returned, the new owner calls chmod by path. Correct: no call fails.

The owner's mount has earlier read the file, seen it grow, or stored to a mapping of it. No descriptor is open at the chown.
WITHOUT_TRIGGER=1 runs the chown on the owner's mount.
"""
import collections
import mmap
import os
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_operations import HAS_TRIGGER

USER_ID = 1001
FILE_COUNT = 20


def use_file(path: Path, other_path: Path, kind: str) -> None:
    if kind == "grown":
        os.stat(path)
        write_synced(other_path, b"y" * 5000, os.O_APPEND)
        os.stat(path)
        return
    with open(path, "r+b" if kind == "mapped" else "rb", buffering=0) as file:
        if kind == "mapped":
            with mmap.mmap(file.fileno(), 0) as mapping:
                mapping[0] = 1
        else:
            file.read()


def check_behavior(cluster: Cluster) -> Result:
    error_counts: collections.Counter[str] = collections.Counter()
    for kind in ("read", "grown", "mapped"):
        for index in range(FILE_COUNT):
            name = f"{kind}{index}"
            write_synced(cluster.mounts[0] / name, b"x" * 5000)
            use_file(cluster.mounts[1] / name, cluster.mounts[0] / name, kind)
            time.sleep(index / 1000)
            os.chown(cluster.mounts[0 if HAS_TRIGGER else 1] / name, USER_ID, USER_ID)
            time.sleep(0.05)
            os.seteuid(USER_ID)
            outcomes = [get_outcome(os.chmod, cluster.mounts[1] / name, 0o600) for _ in range(3)]
            os.seteuid(0)
            if outcomes[0]:
                error_counts[f"{kind}: {outcomes}"] += 1
    return compare_values({}, dict(error_counts))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
