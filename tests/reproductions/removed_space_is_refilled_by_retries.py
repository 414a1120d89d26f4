#!/usr/bin/env python3
"""After a data server has filled up, the removal of a file restores writability.

data-0 has a disk of 256 MiB, and the other two of 1 GiB. `old` has 60 MiB. A job writes until it gets ENOSPC, with
24 MiB unsaved, and keeps its file open. 10 s later another client removes `old`.
Correct: within 60 s the job's fsync succeeds, and the other client can save a file.
WITHOUT_TRIGGER=1 removes `old` before the job's write that does not fit.
"""
import os
import time

from harness import Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers, wait_until_healthy


def check_behavior(cluster):
    mount, other_mount = cluster.mounts
    # `dev up` starts the servers together. On separate machines their collection timers have different phases.
    for index in range(3):
        cluster.stop_process(f"data-{index}")
        time.sleep((index / 3 - time.monotonic()) % 1)
        cluster.start_process(f"data-{index}")
        wait_until_healthy(cluster)
    write_synced(other_mount / "old", os.urandom(60 * MIB))
    descriptor = os.open(mount / "output", os.O_WRONLY | os.O_CREAT)
    for _ in range(17):
        os.write(descriptor, os.urandom(10 * MIB))
        os.fsync(descriptor)
    if not HAS_TRIGGER:
        (other_mount / "old").unlink()
        time.sleep(3)
    get_outcome(os.write, descriptor, os.urandom(32 * MIB))
    if HAS_TRIGGER:
        require_condition(get_outcome(os.fsync, descriptor) == "ENOSPC", "the job's fsync did not give ENOSPC")
        for _ in range(5):
            print(describe_servers(cluster))
            time.sleep(2)
        (other_mount / "old").unlink()
    wait_until(lambda: get_outcome(os.fsync, descriptor) is None or time.sleep(1), 60)
    time.sleep(5)
    outcomes = {"fsync": get_outcome(os.fsync, descriptor) or "ok",
                "other client": get_outcome(write_synced, other_mount / "other", os.urandom(100_000)) or "ok"}
    return Result(set(outcomes.values()) == {"ok"}, "both writes are saved", outcomes | describe_servers(cluster))


run_reproduction(check_behavior, "--shards", "1", disk_sizes={"data-0": "256m", "data-1": "1g", "data-2": "1g"})
