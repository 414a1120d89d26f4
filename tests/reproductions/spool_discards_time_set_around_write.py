#!/usr/bin/env python3
# Expected failure: KB842 (race)
"""W6, W16, N1: another mount sets the modification time of a spooled file just before its last write, and again after it.

Correct: the second call fails, or both mounts report its time after the close.
WITHOUT_TRIGGER=1 writes the file without a spool.
"""
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import WRITE_ONLY_DEV_OPTIONS, prepare_directories, set_program_name


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    descriptor = os.open(local / "file", os.O_WRONLY | os.O_CREAT, 0o644)
    get_outcome(os.utime, remote / "file", (2000, 2000))
    os.write(descriptor, b"content")
    if error_name := get_outcome(os.utime, remote / "file", (1000, 1000)):
        return Result(True, "an error or the time", error_name)
    time.sleep(0.2)
    os.close(descriptor)
    (remote / "file").read_bytes()
    return compare_values({1000}, {(directory / "file").stat().st_mtime for directory in (local, remote)})


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
