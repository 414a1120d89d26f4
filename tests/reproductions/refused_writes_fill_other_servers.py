#!/usr/bin/env python3
"""A cluster is writable again once its one full data server has free space.

Another program fills the disk of data-0 while a job has 4 MiB of buffered writes, and deletes its file after 40 s.
The other two servers have 1 GiB each and store no file. Correct: within 60 s the job's fsync succeeds, and another
client can save a file. WITHOUT_TRIGGER=1 makes the job write only after the disk has room again.
"""
import os
import time

from harness import Result, get_outcome, run_reproduction, wait_until, write_synced
from support_data import HAS_TRIGGER, MIB, describe_servers

CONTENT = os.urandom(4 * MIB)


def check_behavior(cluster):
    descriptor = os.open(cluster.mounts[0] / "output", os.O_WRONLY | os.O_CREAT)
    filler_path = cluster.fill_disk("data-0")
    time.sleep(1.5)
    if HAS_TRIGGER:
        os.write(descriptor, CONTENT)
    for _ in range(8):
        time.sleep(5)
        print(describe_servers(cluster))
    filler_path.unlink()
    time.sleep(2)
    if not HAS_TRIGGER:
        os.write(descriptor, CONTENT)
    wait_until(lambda: get_outcome(os.fsync, descriptor) is None or time.sleep(1), 60)
    time.sleep(5)
    outcomes = {"fsync": get_outcome(os.fsync, descriptor) or "ok",
                "other client": get_outcome(write_synced, cluster.mounts[1] / "other", CONTENT[:100_000]) or "ok"}
    return Result(set(outcomes.values()) == {"ok"}, "both writes are saved", outcomes | describe_servers(cluster))


run_reproduction(check_behavior, "--shards", "1", disk_sizes={"data-0": "64m", "data-1": "1g", "data-2": "1g"})
