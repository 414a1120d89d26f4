#!/usr/bin/env python3
"""Two mounts overwrite small records in one file until that fails on full data servers. One then writes 6,000 bytes.

That write crosses the offset of 1 MiB. Correct: it returns, with or without an error, or else the file can be removed,
which frees the space. WITHOUT_TRIGGER=1 moves it to that offset, so that it is in one segment.
"""
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB

DATA_NAMES = [f"data-{index}" for index in range(3)]
RECORD_SIZE = 1000
LARGE_RECORD_SIZE = 6000
LARGE_RECORD_OFFSET = MIB - 3000 if HAS_TRIGGER else MIB


def overwrite_records(paths: list[Path]) -> object:
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    for index in range(60):
        offset = MIB + LARGE_RECORD_SIZE + index * RECORD_SIZE
        if get_outcome(os.pwrite, descriptors[index % 2], os.urandom(RECORD_SIZE), offset) != RECORD_SIZE:
            break
    time.sleep(0.3)
    return get_outcome(os.pwrite, descriptors[0], os.urandom(LARGE_RECORD_SIZE), LARGE_RECORD_OFFSET)


def check_behavior(cluster: Cluster) -> Result:
    paths = [mount / "table" for mount in cluster.mounts]
    write_synced(paths[0], os.urandom(16 * MIB))
    for name in DATA_NAMES:
        cluster.fill_disk(name)
    time.sleep(1.5)
    job = ChildCall(overwrite_records, paths)
    outcomes = {"writes": job.wait_for_outcome(1) if job.receiver.poll(30) else "blocked"}
    for index, path in reversed(list(enumerate(paths))):
        if "ok" not in outcomes.values():
            outcomes[f"unlink_on_mount_{index}"] = ChildCall(os.unlink, path).wait_for_outcome(20) or "ok"
    is_correct = outcomes["writes"] != "blocked" or "ok" in outcomes.values()
    if not is_correct:
        outcomes["mkdir_on_mount_0"] = ChildCall(os.mkdir, cluster.mounts[0] / "directory").wait_for_outcome(5) or "ok"
        job.wait_for_outcome(0)
        outcomes["unlink_after_kill"] = ChildCall(os.unlink, paths[0]).wait_for_outcome(20) or "ok"
    return Result(is_correct, "a result of each write, or a successful removal", outcomes)


run_reproduction(check_behavior, "--shards", "1", "--reserved-space", "2MiB", disk_sizes=dict.fromkeys(DATA_NAMES, "48m"))
