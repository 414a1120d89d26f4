#!/usr/bin/env python3
"""`capfs status` does not count a data server with a failed disk as a replica.

The file system of data-0 fails every access with EIO, and its process keeps running. A job saves and removes one
temporary file, so the server sees its appends fail. Correct: from 5 s later on, `status` never reports full
replication of the three servers. WITHOUT_TRIGGER=1 kills the process after the same disk failure.
"""
import os
import signal
import time

from harness import Result, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, move_state_to_loop_device, run_capfs, shut_down_file_system


def check_behavior(cluster):
    move_state_to_loop_device(cluster, "data-0")
    write_synced(cluster.mounts[0] / "image", os.urandom(32 * MIB))
    time.sleep(3)
    shut_down_file_system(cluster.get_state_directory("data-0"))
    if not HAS_TRIGGER:
        cluster.stop_process("data-0", signal.SIGKILL)
    write_synced(cluster.mounts[0] / "temporary", os.urandom(MIB))
    (cluster.mounts[0] / "temporary").unlink()
    time.sleep(5)
    samples = [time.sleep(1) or get_status(cluster)["data"]["is_fully_replicated"] for _ in range(30)]
    print(run_capfs(cluster, "status", check=False).stdout, end="")
    print("failed_append_count:", (cluster.directory / "log" / "data-0.log").read_text().count("append to segment"))
    return Result(not any(samples), "no report of full replication", f"{sum(samples)} of {len(samples)} reports")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1")
