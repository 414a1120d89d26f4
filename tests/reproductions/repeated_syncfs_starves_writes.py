#!/usr/bin/env python3
"""With default options, one job overwrites a synced file while two other jobs keep calling syncfs().

A commit takes 10 ms, and there is no fault. Correct: 20 writes of 3 bytes, each with an fsync, end within 30 s (they
need about 1 s). WITHOUT_TRIGGER=1 leaves out the syncfs() calls.
"""
import os
import tempfile
import time
from pathlib import Path

from harness import LIBC, ChildCall, Result, run_command, run_reproduction, write_synced
from support_clients import HAS_TRIGGER, read_metric


def overwrite_file(path):
    descriptor = os.open(path, os.O_WRONLY)
    for _ in range(20):
        os.pwrite(descriptor, b"new", 0)
        os.fsync(descriptor)
    return "ok"


def sync_repeatedly(mount_point):
    descriptor = os.open(mount_point, os.O_RDONLY)
    while True:
        LIBC.syncfs(descriptor)
        time.sleep(0.002)


def check_behavior(cluster):
    mount_point = cluster.mounts[0]
    write_synced(mount_point / "file", b"old")
    for _ in range(2 if HAS_TRIGGER else 0):
        ChildCall(sync_repeatedly, mount_point)
    time.sleep(0.5)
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
