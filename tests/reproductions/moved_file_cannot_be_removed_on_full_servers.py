#!/usr/bin/env python3
"""A file is moved to a directory of another shard while it is open, and then fills the data servers.

The job closes the file and removes it, on the mount that wrote it. Correct: the removal returns, and another worker
can write within 30 s. WITHOUT_TRIGGER=1 moves the file within its shard. WRITE_METHOD=mmap writes through a mapping.
"""
import mmap
import os
import random
import time

from harness import ChildCall, Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_clients import HAS_TRIGGER, MIB

FILE_MIB = 300


def check_behavior(cluster):
    worker_mount, other_mount = cluster.mounts
    # New directories go to the shards in rotation.
    for name in ("running", "logs"):
        (worker_mount / name).mkdir()
    descriptor = os.open(worker_mount / "running/output", os.O_RDWR | os.O_CREAT)
    path = worker_mount / ("logs/output" if HAS_TRIGGER else "running/renamed")
    os.rename(worker_mount / "running/output", path)
    if os.environ.get("WRITE_METHOD") == "mmap":
        os.ftruncate(descriptor, FILE_MIB * MIB)
        with mmap.mmap(descriptor, 0) as mapping:
            for _ in range(FILE_MIB):
                mapping.write(random.randbytes(MIB))
    else:
        for _ in range(FILE_MIB):
            if get_outcome(os.write, descriptor, random.randbytes(MIB)) == "ENOSPC":
                break
    require_condition(get_outcome(os.fsync, descriptor) == "ENOSPC", "the data servers did not become full")
    get_outcome(os.close, descriptor)
    actual = {"unlink": ChildCall(os.unlink, path).wait_for_outcome(45) or "ok"}

    def write_other_file():
        actual["write on another worker"] = get_outcome(write_synced, other_mount / "other", os.urandom(100_000)) or "ok"
        return actual["write on another worker"] == "ok" or time.sleep(1)

    wait_until(write_other_file, 30)
    if actual["unlink"] != "ok":
        actual["truncation"] = ChildCall(os.truncate, path, 0).wait_for_outcome(15) or "ok"
    return Result(set(actual.values()) == {"ok"}, "all ok", actual)


run_reproduction(check_behavior, "--reserved-space", "32MiB",
                 disk_sizes={f"data-{index}": "192m" for index in range(3)})
