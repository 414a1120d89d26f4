#!/usr/bin/env python3
"""`capfs certificate revoke` succeeds while every formed shard has a leader.

One of three metadata servers is down, so an added shard cannot form. WITHOUT_TRIGGER=1 adds no shard.
"""
import signal

from harness import compare_values, describe_exit, run_reproduction
from support_operations import HAS_TRIGGER, run_administrator_command


def check_behavior(cluster):
    cluster.stop_process("metadata-2", signal.SIGKILL)
    if HAS_TRIGGER:
        run_administrator_command(cluster, "set-shards", "--count", "4")
    result = run_administrator_command(cluster, "certificate", "revoke", "worker", "--timeout", "30s", check=False)
    return compare_values("ok", describe_exit(result))


run_reproduction(check_behavior, "--mounts", "0")
