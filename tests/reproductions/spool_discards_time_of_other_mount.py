#!/usr/bin/env python3
# Expected failure: KB608
"""W6, N1: another mount sets the modification time of a spooled file after its last write, and before its close.

Correct: the call fails, or both mounts report that time. WITHOUT_TRIGGER=1 writes the file without a spool.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, prepare_directories, set_program_name


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    descriptor = create_file(local / "file")
    os.write(descriptor, b"content")
    if error_name := get_outcome(os.utime, remote / "file", (1000, 1000)):
        return Result(True, "an error or the time", error_name)
    os.close(descriptor)
    (remote / "file").read_bytes()
    return compare_values([1000, 1000], [(directory / "file").stat().st_mtime for directory in (local, remote)])


run_reproduction(check_behavior, *DEV_OPTIONS)
