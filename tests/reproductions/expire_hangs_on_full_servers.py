#!/usr/bin/env python3
"""`expire` ends and frees the space of expired files on full data servers.

Expired files fill the data servers. A job appends to one old file and closes it, so that write stays buffered. The
operator runs `expire`. Correct: it ends within 60 s, with any exit status, the other expired files are gone, and calls
on other names return. WITHOUT_TRIGGER=1 omits the append.
"""
import os
import subprocess
import time

from harness import (CAPFS, TIMED_OUT, ChildCall, Cluster, Result, compare_values, get_outcome, require_condition,
                     run_reproduction, wait_until, write_synced)
from support_operations import HAS_TRIGGER, make_directory_on_shard

MAX_AGE_SECONDS = 5


def check_behavior(cluster: Cluster) -> Result:
    mount, other_mount = cluster.mounts
    top_directory = make_directory_on_shard(mount, "artifacts", 1)
    build_directory = top_directory / "project" / "build"
    build_directory.mkdir(parents=True)
    index_path = top_directory / "index"
    write_synced(index_path, os.urandom(100_000))
    for index in range(200):
        if get_outcome(write_synced, build_directory / f"output-{index}", os.urandom(1 << 20)):
            (build_directory / f"output-{index}").unlink()
            break
    require_condition(0 < index < 199, f"the data servers are not full after file_count={index}")
    time.sleep(MAX_AGE_SECONDS + 2)
    if HAS_TRIGGER:
        with open(index_path, "ab", buffering=0) as file:
            file.write(os.urandom(4 << 20))
    process = subprocess.Popen([CAPFS, "expire", f"/{top_directory.name}", "--older-than", f"{MAX_AGE_SECONDS}s",
                                "--cluster", cluster.cluster_file], stdout=subprocess.DEVNULL)
    has_ended = wait_until(lambda: process.poll() is not None, 60)
    other_directory = other_mount / top_directory.name
    calls = {"mkdir in /": ChildCall(os.mkdir, other_mount / "new"),
             "create in /": ChildCall(write_synced, other_mount / "empty", b""),
             "create in PATH": ChildCall(write_synced, other_directory / "empty", b""),
             "rename in PATH": ChildCall(os.rename, other_directory / "project" / "build", other_directory / "moved")}
    blocked_names = [name for name, call in calls.items() if call.wait_for_outcome(10) == TIMED_OUT]
    remaining_count = sum(name.startswith("output-") for _, _, names in os.walk(top_directory) for name in names)
    process.kill()
    return compare_values({"has_ended": True, "remaining_count": 0, "blocked_names": []},
                          {"has_ended": has_ended, "remaining_count": remaining_count, "blocked_names": blocked_names})


run_reproduction(check_behavior, "--reserved-space", "16MiB", disk_sizes={f"data-{index}": "64m" for index in range(3)},
                 timeout_seconds=200)
