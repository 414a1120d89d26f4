#!/usr/bin/env python3
"""`capfs collection resume` works while every formed shard has a leader, like `collection pause`.

One of three metadata servers is down, so an added shard cannot form. Correct: both commands succeed, and the chunks
of a removed file are collected. WITHOUT_TRIGGER=1 adds no shard.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_exit, run_reproduction, wait_until, write_synced
from support_operations import HAS_TRIGGER, count_stored_chunks, run_administrator_command


def check_behavior(cluster: Cluster) -> Result:
    path = cluster.mounts[0] / "image"
    write_synced(path, os.urandom(4 << 20))
    cluster.stop_process("metadata-2", signal.SIGKILL)
    if HAS_TRIGGER:
        run_administrator_command(cluster, "set-shards", "--count", "4")
    run_administrator_command(cluster, "collection", "pause")
    path.unlink()
    result = run_administrator_command(cluster, "collection", "resume", "--timeout", "10s", check=False)
    is_collected = wait_until(lambda: count_stored_chunks(cluster) == 0, 20)
    return compare_values(("ok", True), (describe_exit(result), is_collected))


run_reproduction(check_behavior, "--mounts", "1", "--garbage-retention", "1s")
