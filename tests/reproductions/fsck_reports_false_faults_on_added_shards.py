#!/usr/bin/env python3
"""`capfs fsck` reports no false fault, and an old cluster.toml works.

Shards were added with `set-shards`, which does not update cluster.toml. After an outage, the operator starts
`capfs fsck` one second before the metadata servers, which is within its --timeout of 30 s.
Correct: fsck exits with 0 after it has counted every inode, or fails without reporting a fault.
WITHOUT_TRIGGER=1 starts it after the servers.
"""
import re
import subprocess
import time

from harness import CAPFS, Result, run_reproduction, write_synced
from support_operations import (HAS_TRIGGER, list_process_names, run_administrator_command, start_processes,
                                stop_processes)

DIRECTORY_COUNT = 8


def check_behavior(cluster):
    run_administrator_command(cluster, "set-shards", "--count", "4", "--wait")
    time.sleep(5)  # The mount learns of the new shards with a lease renewal.
    for index in range(DIRECTORY_COUNT):
        (cluster.mounts[0] / f"directory-{index}").mkdir()
        write_synced(cluster.mounts[0] / f"directory-{index}" / "file", b"x" * 100_000)
    names = list_process_names(cluster, "metadata")
    stop_processes(cluster, names)

    if not HAS_TRIGGER:
        start_processes(cluster, names)
    fsck = subprocess.Popen([CAPFS, "fsck", "--cluster", cluster.cluster_file], text=True, stdout=subprocess.PIPE,
                            stderr=subprocess.STDOUT)
    if HAS_TRIGGER:
        time.sleep(1)
        start_processes(cluster, names)
    output = fsck.communicate(timeout=90)[0]
    print(output, end="")
    summary = re.search(r"Checked (\d+) inodes.*", output)
    inode_count = 1 + 2 * DIRECTORY_COUNT
    is_correct = (fsck.returncode == 0 and int(summary[1]) == inode_count) if summary else fsck.returncode == 1
    return Result(is_correct, f"no fault among {inode_count} inodes",
                  f"exit {fsck.returncode}: {' '.join(output.splitlines()[-2:])}")


run_reproduction(check_behavior, "--mounts", "1", "--shards", "2")
