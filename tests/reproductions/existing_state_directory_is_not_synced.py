#!/usr/bin/env python3
"""KB15: a server makes the name of its state directory durable, also if another process created that directory.

Otherwise a power loss soon after the first start can remove the directory with every synced write in it.
Correct: a metadata server and a data server each sync the parent directory before they listen.
"""
import os
from pathlib import Path

from harness import Cluster, Result, compare_values, run_command, run_reproduction

SERVER_NAMES = ("metadata-0", "data-0")


def check_behavior(cluster: Cluster) -> Result:
    library = cluster.base_directory / "log_fsync.so"
    run_command("gcc", "-O1", "-shared", "-fPIC", "-o", library, Path(__file__).with_name("support_log_fsync.c"))
    has_synced_parent = {}
    for name in SERVER_NAMES:
        log_file = cluster.base_directory / f"{name}-fsync.log"
        log_file.touch()
        cluster.stop_process(name)
        cluster.start_process(name, os.environ | {"LD_PRELOAD": str(library), "MOCK_FSYNC_LOG": str(log_file)})
        has_synced_parent[name] = str(cluster.get_state_directory(name).parent) in log_file.read_text().splitlines()
    return compare_values(dict.fromkeys(SERVER_NAMES, True), has_synced_parent)


run_reproduction(check_behavior, "--mounts", "0", "--shards", "1")
