#!/usr/bin/env python3
"""A job sizes a new file, maps it, loads from it and calls syncfs. It then stores to it, and the daemon dies.

Correct: `capfs recover` keeps the file that syncfs has saved. WITHOUT_TRIGGER=1 omits the load.
"""
import mmap
import os
import signal

from harness import CAPFS, LIBC, Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction

FILE_SIZE = 8192


def check_behavior(cluster: Cluster) -> Result:
    worker, reader = cluster.mounts
    descriptor = os.open(worker / "table", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, FILE_SIZE)
    mapping = mmap.mmap(descriptor, 0)
    if os.environ.get("WITHOUT_TRIGGER") != "1":
        require_condition(mapping[0] == 0, "the new file does not start with 0")
    require_condition(LIBC.syncfs(descriptor) == 0, "syncfs failed")
    mapping[0] = 1
    cluster.stop_process("client-0", signal.SIGKILL)
    cluster.start_process("client-0")
    print(run_command(CAPFS, "recover", reader / "table").stdout, end="")
    return compare_values(FILE_SIZE, get_outcome(os.path.getsize, reader / "table"))


run_reproduction(check_behavior)
