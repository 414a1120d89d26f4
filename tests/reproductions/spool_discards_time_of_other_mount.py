#!/usr/bin/env python3
"""W6, N1: another mount sets the modification time of a spooled file after its last write, and before its close.

Correct: the call fails, or both mounts report that time. A later write or local change replaces it.
WITHOUT_TRIGGER=1 writes the file without a spool.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction
from support_operations import HAS_TRIGGER
from support_spooling import DEV_OPTIONS, create_file, prepare_directories, set_program_name


def check_behavior(cluster: Cluster) -> Result:
    local, remote = prepare_directories(cluster)
    if not HAS_TRIGGER:
        set_program_name("unspooled")
    actual = {}
    for name in ("unchanged", "set_twice", "written", "set_locally"):
        descriptor = create_file(local / name)
        os.write(descriptor, b"content")
        if name == "set_locally":
            os.utime(descriptor, (2000, 2000))
        if error_name := get_outcome(os.utime, remote / name, (1000, 1000)):
            return Result(True, "an error or the time", error_name)
        if name != "unchanged":
            os.fstat(descriptor)
        if name == "set_twice":
            os.utime(remote / name, (3000, 3000))
        elif name == "written":
            os.write(descriptor, b"more")
        elif name == "set_locally":
            os.utime(descriptor, (2000, 2000))
        os.close(descriptor)
        (remote / name).read_bytes()
        times = {(directory / name).stat().st_mtime for directory in (local, remote)}
        actual[name] = {"recent" if seconds > 3000 else seconds for seconds in times}
    return compare_values({"unchanged": {1000}, "set_twice": {3000}, "written": {"recent"}, "set_locally": {2000}}, actual)


run_reproduction(check_behavior, *DEV_OPTIONS)
