#!/usr/bin/env python3
"""On full data servers, the removal of a file restores writability.

Two jobs on one mount fill the disks. The first writes `first` and keeps it open. The second saves `second`, of 200 MiB.
The first job then writes until the servers are full. `second` is removed. Correct: within 60 s its chunks are deleted,
and both `first` and another client's new file can be saved. WITHOUT_TRIGGER=1 saves `second` before `first` is begun.
"""
import os
import time

from harness import Result, get_outcome, require_condition, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers


def check_behavior(cluster):
    mount, other_mount = cluster.mounts
    second_content, first_content = os.urandom(200 * MIB), os.urandom(60 * MIB)
    if not HAS_TRIGGER:
        write_synced(mount / "second", second_content)
    descriptor = os.open(mount / "first", os.O_WRONLY | os.O_CREAT)
    os.write(descriptor, first_content[:MIB])
    if HAS_TRIGGER:
        write_synced(mount / "second", second_content)
    for offset in range(MIB, len(first_content), MIB):
        if get_outcome(os.write, descriptor, first_content[offset:offset + MIB]) == "ENOSPC":
            break
    require_condition(get_outcome(os.fsync, descriptor) == "ENOSPC", "the fsync of `first` did not give ENOSPC")
    time.sleep(3)
    print("before the removal:", describe_servers(cluster))
    (mount / "second").unlink()
    wait_until(lambda: get_outcome(os.fsync, descriptor) is None or time.sleep(1), 60)
    outcomes = {"fsync": get_outcome(os.fsync, descriptor) or "ok",
                "other client": get_outcome(write_synced, other_mount / "other", first_content[:100_000]) or "ok"}
    return Result(set(outcomes.values()) == {"ok"}, "both writes are saved", outcomes | describe_servers(cluster))


run_reproduction(check_behavior, "--shards", "1", disk_sizes={f"data-{index}": "256m" for index in range(3)})
