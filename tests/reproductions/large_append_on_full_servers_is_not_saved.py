#!/usr/bin/env python3
"""A write to a log in the mixed state is saved when it returns, or fails, also on full data servers.

Two mounts append small records. Mount 0 then appends a large record, and is killed.
Correct: mount 1 reads every record whose write has succeeded. WITHOUT_TRIGGER=1 leaves space on the data servers.
"""
import os
import signal
import time

from harness import Cluster, Result, compare_values, describe_content, get_outcome, run_reproduction, write_synced
from support_data import HAS_TRIGGER

DATA_NAMES = [f"data-{index}" for index in range(3)]
RECORD = b"record\n"
LARGE_RECORD = os.urandom(50_000)
ROUND_COUNT = 30


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "log", b"")
    if HAS_TRIGGER:
        for name in DATA_NAMES:
            cluster.fill_disk(name)
        time.sleep(1.5)
    descriptors = [os.open(mount / "log", os.O_WRONLY | os.O_APPEND) for mount in cluster.mounts]
    for descriptor in descriptors * ROUND_COUNT:
        os.write(descriptor, RECORD)
    has_succeeded = get_outcome(os.write, descriptors[0], LARGE_RECORD) == len(LARGE_RECORD)
    cluster.send_signal("client-0", signal.SIGKILL)
    content = RECORD * len(descriptors) * ROUND_COUNT + (LARGE_RECORD if has_succeeded else b"")
    return compare_values("intact", describe_content(cluster.mounts[1] / "log", content))


run_reproduction(check_behavior, "--shards", "1", disk_sizes=dict.fromkeys(DATA_NAMES, "32m"))
