#!/usr/bin/env python3
"""`capfs recover` keeps a file that was saved while empty, whichever call saved it.

A job saves one empty file with syncfs() and publishes another with rename(). It then writes to both, and its client
dies. Correct: both files exist after the recovery. WITHOUT_TRIGGER=1 also calls fsync() on each empty file.
"""
import os
import signal

from harness import (CAPFS, LIBC, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction)


def check_behavior(cluster: Cluster) -> Result:
    writer_directory, other_directory = (mount / "job" for mount in cluster.mounts)
    writer_directory.mkdir()
    descriptors = [os.open(writer_directory / "synced", os.O_WRONLY | os.O_CREAT)]
    require_condition(LIBC.syncfs(descriptors[0]) == 0, "syncfs() failed")
    descriptors.append(os.open(writer_directory / "temporary", os.O_WRONLY | os.O_CREAT))
    os.rename(writer_directory / "temporary", writer_directory / "renamed")
    for descriptor in descriptors:
        if os.environ.get("WITHOUT_TRIGGER") == "1":
            os.fsync(descriptor)
        os.write(descriptor, b"x" * 100_000)
    cluster.stop_process("client-0", signal.SIGKILL)
    get_outcome((other_directory / "synced").read_bytes)  # Waits for the eviction.
    print(run_command(CAPFS, "recover", "--recursive", other_directory).stdout, end="")
    return compare_values(["renamed", "synced"], sorted(os.listdir(other_directory)))


run_reproduction(check_behavior, "--lease", "4s")
