#!/usr/bin/env python3
"""An appender and a follower keep a log in the mixed state. The appender writes a record above 4 KiB, and is killed.

Correct: the follower reads every record whose write has returned.
"""
import os
import signal

from harness import Cluster, Result, compare_values, describe_content, require_condition, run_reproduction
from support_clients import read_metric

RECORD = b"small record\n"
LARGE_RECORD = b"x" * 20_000
RECORD_COUNT = 40


def check_behavior(cluster: Cluster) -> Result:
    appender_mount, follower_mount = cluster.mounts
    appender = os.open(appender_mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    follower = os.open(follower_mount / "log", os.O_RDONLY | os.O_DIRECT)
    for _ in range(RECORD_COUNT):
        os.write(appender, RECORD)
        require_condition(os.read(follower, 4096) == RECORD, "the follower missed a record")
    require_condition(read_metric(appender_mount, "capfs_client_mixed_writes_total") > 0, "the log is not mixed")
    os.write(appender, RECORD)
    os.write(appender, LARGE_RECORD)
    cluster.send_signal("client-0", signal.SIGKILL)
    return compare_values("intact", describe_content(follower_mount / "log", RECORD * (RECORD_COUNT + 1) + LARGE_RECORD))


run_reproduction(check_behavior)
