#!/usr/bin/env python3
"""W6, W16, N1: `stat` reports a spooled file's time, "unless another mount has set one since the last write".

Another mount sets the modification time after the last write. In "synced_before", the writer has called fsync earlier;
in "synced_after", it does so later, and the other mount then changes the mode.
Correct: the call fails, or both mounts report that time after the close.
WITHOUT_TRIGGER=1 writes the files without a spool.
"""
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import WRITE_ONLY_DEV_OPTIONS, prepare_directories, set_program_name

CASES = ("synced_before", "synced_after")


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    actual = {}
    for name in CASES:
        descriptor = os.open(local / name, os.O_WRONLY | os.O_CREAT, 0o644)
        os.write(descriptor, b"content")
        if name == "synced_before":
            os.fsync(descriptor)
            time.sleep(0.5)
        if error_name := get_outcome(os.utime, remote / name, (1000, 1000)):
            return Result(True, "an error or the time", error_name)
        if name == "synced_after":
            time.sleep(0.5)
            os.fsync(descriptor)
            os.chmod(remote / name, 0o640)
        time.sleep(0.2)
        os.close(descriptor)
        (remote / name).read_bytes()
        times = {(directory / name).stat().st_mtime for directory in (local, remote)}
        actual[name] = {"recent" if seconds > 2000 else seconds for seconds in times}
    return compare_values({name: {1000} for name in CASES}, actual)


run_reproduction(check_behavior, *WRITE_ONLY_DEV_OPTIONS)
