#!/usr/bin/env python3
"""A data server whose disk has failed is replaced after 30 s, as docs/protocol/data.md states.

The file system of one of five data servers fails every access with EIO, and its process keeps running. A job keeps
writing. Correct: within 100 s, `capfs status` reports full replication on the other four servers.
WITHOUT_TRIGGER=1 kills the process after the same disk failure.
"""
import itertools
import os
import signal
import time

from harness import ChildCall, Result, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, get_status, move_state_to_loop_device, shut_down_file_system

TIMEOUT_SECONDS = 100


def write_files(directory):
    for index in itertools.count():
        write_synced(directory / f"output-{index}", os.urandom(100_000))
        time.sleep(0.1)


def check_behavior(cluster):
    move_state_to_loop_device(cluster, "data-0")
    write_synced(cluster.mounts[0] / "image", os.urandom(32 * MIB))
    ChildCall(write_files, cluster.mounts[0])
    shut_down_file_system(cluster.get_state_directory("data-0"))
    if not HAS_TRIGGER:
        cluster.stop_process("data-0", signal.SIGKILL)
    time.sleep(10)
    deadline = time.monotonic() + TIMEOUT_SECONDS - 10
    while True:
        data = get_status(cluster)["data"]
        is_replaced = data["is_fully_replicated"] and data["servers"][0]["state"] == "down"
        if is_replaced or time.monotonic() > deadline:
            break
        time.sleep(1)
    log_text = "".join(path.read_text() for path in (cluster.directory / "log").glob("metadata-*.log"))
    return Result(is_replaced, "full replication without data-0",
                  {name: data[name] for name in ("is_fully_replicated", "degraded_copyset_count",
                                                 "tolerated_failure_count")}
                  | {"marked_down_count": log_text.count("server=data-0 is_up=false")})


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--data-servers", "5")
