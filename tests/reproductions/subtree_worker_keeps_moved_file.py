#!/usr/bin/env python3
"""A worker with a subtree certificate has a file open, which is then moved out of the subtree and overwritten.

Correct: two leases later, the worker can neither read the new content nor commit a write.
With WITHOUT_TRIGGER=1, the worker opens the file only after the move.
"""
import os
import time

from harness import Cluster, Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER

LEASE_SECONDS = 10


def overwrite_content(descriptor: int) -> str:
    os.pwrite(descriptor, b"worker", 0)
    os.fsync(descriptor)
    return "ok"


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    (root / "team").mkdir()
    write_synced(root / "team" / "file", b"public")
    path = start_restricted_mount(cluster, "team", ["--subtree", "/team"]) / "file"
    earlier_descriptor = os.open(path, os.O_RDWR) if HAS_TRIGGER else None
    os.rename(root / "team" / "file", root / "private")
    time.sleep(2 * LEASE_SECONDS)
    write_synced(root / "private", b"secret")
    actual = {"read": get_outcome(lambda: os.pread(earlier_descriptor or os.open(path, os.O_RDWR), 6, 0)),
              "commit": get_outcome(lambda: overwrite_content(earlier_descriptor or os.open(path, os.O_RDWR)))}
    return Result(actual["read"] != b"secret" and actual["commit"] != "ok", "two errors", actual)


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
