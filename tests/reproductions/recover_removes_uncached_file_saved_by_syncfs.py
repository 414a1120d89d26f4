#!/usr/bin/env python3
"""A job creates an empty file and 5,000 others, and calls syncfs(). It then writes to the first, and its client dies.

Correct: `capfs recover` keeps that file. WITHOUT_TRIGGER=1 omits the other files.
"""
import os
import signal

from harness import (CAPFS, LIBC, Cluster, Result, compare_values, get_outcome, require_condition, run_command,
                     run_reproduction)


def check_behavior(cluster: Cluster) -> Result:
    writer_path, reader_path = (mount / "first" for mount in cluster.mounts)
    writer_path.touch()
    for index in range(0 if os.environ.get("WITHOUT_TRIGGER") == "1" else 5000):
        writer_path.with_name(str(index)).touch()
    require_condition(LIBC.syncfs(os.open(writer_path.parent, os.O_RDONLY)) == 0, "syncfs() failed")
    os.write(os.open(writer_path, os.O_WRONLY), b"x" * 100_000)
    cluster.stop_process("client-0", signal.SIGKILL)
    require_condition(get_outcome(reader_path.read_bytes) == "EIO", "the write was not lost")
    print(run_command(CAPFS, "recover", reader_path).stdout, end="")
    return compare_values(0, get_outcome(os.path.getsize, reader_path))


run_reproduction(check_behavior)
