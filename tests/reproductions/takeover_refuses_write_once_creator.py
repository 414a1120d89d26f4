#!/usr/bin/env python3
"""The mount that created a write-once file can append to it after a takeover, if nobody has read it (W5, J11; see J18).

With FAULT=crash, the daemon is restarted instead. With WITHOUT_TRIGGER=1, it is not replaced.
"""
# Expected failure: KB634
# Variant: FAULT=crash
import os
import time

from harness import CAPFS, LIBC, compare_values, get_outcome, require_condition, run_command, run_reproduction, write_synced
from support_operations import HAS_TRIGGER
from support_restart import crash_daemon, take_over_daemon


def check_behavior(cluster):
    path = cluster.mounts[0] / "archive"
    run_command(CAPFS, "policy", "set", path.parent, "--write-once")
    write_synced(path, b"first")
    # The role passes to the next daemon until the shard knows the file as closed.
    time.sleep(2)
    require_condition(LIBC.syncfs(os.open(path.parent, os.O_RDONLY)) == 0, "syncfs has failed")
    if HAS_TRIGGER:
        (crash_daemon if os.environ.get("FAULT") == "crash" else take_over_daemon)(cluster)
    return compare_values("ok", get_outcome(write_synced, path, b" second", os.O_APPEND) or "ok")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "1", "--restart-clients")
