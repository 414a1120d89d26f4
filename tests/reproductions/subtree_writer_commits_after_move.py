#!/usr/bin/env python3
"""A file is moved out of a subtree while a worker with a subtree certificate writes to it.

Correct: a worker that writes during the move cannot commit a write that starts after it.
WITHOUT_TRIGGER=1 leaves the worker idle during the move.
"""
import os
import time

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, write_synced
from support_certificates import start_restricted_mount
from support_clients import HAS_TRIGGER

LEASE_SECONDS = 3


def overwrite_content(descriptor: int) -> str:
    os.pwrite(descriptor, b"edited", 0)
    os.fsync(descriptor)
    return "ok"


def write_repeatedly(descriptor: int) -> None:
    deadline = time.monotonic() + 1
    while time.monotonic() < deadline:
        os.pwrite(descriptor, b"result", 0)


def check_behavior(cluster: Cluster) -> Result:
    root = cluster.mounts[0]
    (root / "team").mkdir()
    write_synced(root / "team/file", b"public")
    descriptor = os.open(start_restricted_mount(cluster, "team", ["--subtree", "/team"]) / "file", os.O_WRONLY)
    print("write:", get_outcome(os.write, descriptor, b"result"), "fsync:", get_outcome(os.fsync, descriptor))
    writer = ChildCall(write_repeatedly, descriptor)
    time.sleep(0.3 if HAS_TRIGGER else 1.5)
    os.rename(root / "team/file", root / "private")
    print("writer:", writer.wait_for_outcome(10))
    outcomes = []
    for _ in range(2 * LEASE_SECONDS + 1):
        time.sleep(1)
        outcomes.append(get_outcome(overwrite_content, descriptor))
    content = (root / "private").read_bytes()
    return Result(content == b"result", "content=b'result'", f"{content=} {outcomes=}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--lease", f"{LEASE_SECONDS}s")
