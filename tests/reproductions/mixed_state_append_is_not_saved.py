#!/usr/bin/env python3
"""An appender and a follower keep a log in the mixed state, and the appender's worker is killed.

docs/shared-logs.md: "Each write is saved when it returns, so a dead appender leaves no incomplete file". The kill
follows the write that takes the log's inline data beyond 32 KiB. Correct: the follower reads every record whose write
has returned. WITHOUT_TRIGGER=1 kills the worker one record earlier.
"""
import os
import signal

from harness import compare_values, describe_content, require_condition, run_reproduction
from support_clients import HAS_TRIGGER, read_metric

RECORD_SIZE = 1000
INLINE_LIMIT = 32 * 1024


def check_behavior(cluster):
    appender_mount, follower_mount = cluster.mounts
    appender = os.open(appender_mount / "log", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    follower = os.open(follower_mount / "log", os.O_RDONLY | os.O_DIRECT)
    record_count = INLINE_LIMIT // RECORD_SIZE + (1 if HAS_TRIGGER else 0)
    records = [b"%0*d\n" % (RECORD_SIZE - 1, index) for index in range(record_count)]
    for record in records[:-1]:
        os.write(appender, record)
        require_condition(os.read(follower, 4096) == record, "the follower missed a record")
    mixed_write_count = read_metric(appender_mount, "capfs_client_mixed_writes_total")
    require_condition(mixed_write_count >= 20, f"mixed_write_count={mixed_write_count}, expected at least 20")
    os.write(appender, records[-1])
    cluster.send_signal("client-0", signal.SIGKILL)
    return compare_values("intact", describe_content(follower_mount / "log", b"".join(records)))


run_reproduction(check_behavior)
