#!/usr/bin/env python3
"""A mount whose --write-back-delay (1 ms) is below the latency of a commit (10 ms) overwrites a synced file.

There is no other client and no fault. Correct: 20 writes of 3 bytes, each with an fsync, end within 30 s (they need
under 1 s), or `capfs mount` refuses the value. WITHOUT_TRIGGER=1 uses the default delay.
"""
import os
import tempfile
import time
from pathlib import Path

from harness import ChildCall, Result, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, read_metric, start_client


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    for _ in range(20):
        os.pwrite(descriptor, b"new", 0)
        os.fsync(descriptor)
    return "ok"


def check_behavior(cluster):
    mount_point, _ = start_client(cluster, "writer", "--write-back-delay", "1ms" if HAS_TRIGGER else "5s")
    if mount_point is None:
        return Result(True, "ok, or a refused option", "a refused option")
    write_synced(cluster.mounts[0] / "file", b"old")
    start_time = time.monotonic()
    outcome = ChildCall(overwrite_file, mount_point / "file").wait_for_outcome(30)
    request_count = int(read_metric(mount_point, "capfs_client_metadata_requests_total"))
    return Result(outcome == "ok", "ok",
                  f"{outcome} after {time.monotonic() - start_time:.1f} s and request_count={request_count}")


with tempfile.TemporaryDirectory() as build_directory:
    library = Path(build_directory) / "slow_sync.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_slow_sync.c"))
    os.environ["LD_PRELOAD"] = str(library)
    run_reproduction(check_behavior, "--mounts", "1")
