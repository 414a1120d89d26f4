#!/usr/bin/env python3
# Expected failure: KB36 (race)
"""A worker with a subtree certificate has a file open, whose directory is then moved out of the subtree.

Correct: the worker cannot read what is written afterwards. The end of its session has that effect too.
With WITHOUT_TRIGGER=1, only the file is moved.
"""
import os
import time

from harness import Cluster, Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER

SUBTREE_CACHE_SECONDS = 1


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    (root / "team/job").mkdir(parents=True)
    (root / "private").mkdir()
    write_synced(root / "team/job/file", b"public")
    descriptor = os.open(start_restricted_mount(cluster, "team", ["--subtree", "/team"]) / "job/file", os.O_RDONLY)
    name = "" if HAS_TRIGGER else "file"
    os.rename(root / "team/job" / name, root / "private" / name)
    time.sleep(2 * SUBTREE_CACHE_SECONDS)
    write_synced(root / "private/file", b"secret")
    actual = get_outcome(os.pread, descriptor, 6, 0)
    return Result(isinstance(actual, str), "an error", actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
