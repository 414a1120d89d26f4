#!/usr/bin/env python3
"""One job has 1.5 MiB buffered while another job of the same worker fills the data servers.

The large file is then removed. Correct: within 60 s its chunks are deleted, the small file is saved, and another
worker can write again. WITHOUT_TRIGGER=1 syncs the small file before the large one is written.
"""
import os
import random
import shutil
import time

from harness import Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER, MIB


def check_behavior(cluster):
    worker_mount, other_mount = cluster.mounts
    blocks = [random.randbytes(MIB) for _ in range(300)]
    small_descriptor = os.open(worker_mount / "small", os.O_WRONLY | os.O_CREAT)
    large_descriptor = os.open(worker_mount / "large", os.O_WRONLY | os.O_CREAT)
    os.write(small_descriptor, random.randbytes(3 * MIB // 2))
    start_time = time.monotonic()
    if not HAS_TRIGGER:
        os.fsync(small_descriptor)
    for block in blocks:
        if get_outcome(os.write, large_descriptor, block) == "ENOSPC":
            break
    require_condition(get_outcome(os.fsync, large_descriptor) == "ENOSPC", "the data servers did not become full")
    require_condition(time.monotonic() - start_time < 4.5, "the servers filled after the write-back delay of 5 s")
    time.sleep(6)
    get_outcome(os.close, large_descriptor)
    os.unlink(worker_mount / "large")

    def sync_small_file():
        return get_outcome(os.fsync, small_descriptor) or "ok"

    wait_until(lambda: time.sleep(1) or sync_small_file() == "ok", 60)
    outcome = {}

    def write_other_file():
        outcome["other"] = get_outcome(write_synced, other_mount / "other", blocks[0][:100_000]) or "ok"
        return outcome["other"] == "ok" or time.sleep(1)

    wait_until(write_other_file, 20)
    used_mib = shutil.disk_usage(cluster.get_state_directory("data-0")).used // MIB
    actual = {"fsync of the small file": sync_small_file(), "write on another worker": outcome["other"]}
    return Result(set(actual.values()) == {"ok"}, "both ok after the removal", f"{actual} used_mib={used_mib}")


run_reproduction(check_behavior, "--reserved-space", "32MiB",
                 disk_sizes={f"data-{index}": "192m" for index in range(3)})
