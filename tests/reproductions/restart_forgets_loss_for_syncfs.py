#!/usr/bin/env python3
"""D9: a daemon crashes with a job's buffered write, the operator runs `capfs recover`, and the job calls syncfs.

Correct: syncfs fails once. WITHOUT_TRIGGER=1 loses the write by an eviction, and keeps the daemon.
With REPLACEMENT=takeover, a takeover follows that eviction.
"""
# Variant: REPLACEMENT=takeover
import os
import time

from harness import CAPFS, LIBC, Cluster, Result, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER, run_administrator_command
from support_restart import crash_daemon, take_over_daemon


def check_behavior(cluster: Cluster) -> Result:
    local, remote = cluster.mounts
    write_synced(local / "file", b"old")
    root = os.open(local, os.O_RDONLY)
    os.write(os.open(local / "file", os.O_WRONLY), b"new")
    if HAS_TRIGGER and os.environ.get("REPLACEMENT") != "takeover":
        crash_daemon(cluster)
    else:
        run_administrator_command(cluster, "client", "evict", "client-0")
        time.sleep(4)
        if HAS_TRIGGER:
            take_over_daemon(cluster)
    run_command(CAPFS, "recover", remote / "file")
    require_condition((remote / "file").read_bytes() == b"old", "the write was not lost")
    status = LIBC.syncfs(root)
    return Result(status != 0, "an error of syncfs", f"status={status}")


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--write-back-delay", "10m")
