#!/usr/bin/env python3
"""`capfs status` exits with 0 only if every chunk is replicated, also for shards that cluster.toml does not count.

A shard is added with `set-shards`, and every copy of a file on it is lost, which `status` reports. All servers then
restart, as after a power loss: first one metadata server, then the data servers, then the other metadata servers.
Correct: `status` still exits with 1. WITHOUT_TRIGGER=1 puts the file on shard 0, which cluster.toml counts.
"""
import os
import shutil
import signal
import time

from harness import Cluster, Result, require_condition, run_reproduction, wait_until, write_synced
from support_operations import (HAS_TRIGGER, list_process_names, make_directory_on_shard, query_json,
                                run_administrator_command, start_processes, stop_processes)

ROUND_COUNT = 3


def has_lost_chunks(cluster: Cluster) -> bool:
    return (query_json(cluster, "status")["data"] or {}).get("lost_chunk_count", 0) > 0


def check_behavior(cluster: Cluster) -> Result:
    run_administrator_command(cluster, "set-shards", "--count", "2", "--wait")
    time.sleep(3)  # The mount learns the shard count with its next renewal.
    directory = make_directory_on_shard(cluster.mounts[0], "directory", 1 if HAS_TRIGGER else 0)
    write_synced(directory / "image", os.urandom(4 << 20))
    stop_processes(cluster, ["client-0"])
    metadata_names, data_names = (list_process_names(cluster, role) for role in ("metadata", "data"))
    stop_processes(cluster, data_names)
    for name in data_names:
        shutil.rmtree(cluster.get_state_directory(name) / "segments")
    start_processes(cluster, data_names)
    require_condition(wait_until(lambda: has_lost_chunks(cluster)), "status reports no lost chunk before the restart")

    expected = "lost chunks in status"
    for round_index in range(ROUND_COUNT):
        stop_processes(cluster, metadata_names + data_names, signal.SIGKILL)
        start_processes(cluster, metadata_names[:1] + data_names)
        time.sleep(1)
        start_processes(cluster, metadata_names[1:])
        require_condition(wait_until(lambda: has_lost_chunks(cluster) or cluster.is_healthy(), 30),
                          "status reports neither lost chunks nor a healthy cluster")
        if cluster.is_healthy() and not wait_until(lambda: has_lost_chunks(cluster), 10):
            return Result(False, expected, f"a healthy cluster for 10 s after restart {round_index + 1}")
    return Result(True, expected, expected)


run_reproduction(check_behavior, "--mounts", "1", "--shards", "1")
