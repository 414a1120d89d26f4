#!/usr/bin/env python3
"""Damage that a read has found counts in `capfs status` and `capfs fsck` until it is repaired.

All three copies of a chunk are damaged, a read fails, and `status` and `fsck` report it. The data servers then restart
together. Correct: both commands still exit with 1, or the file is intact. WITHOUT_TRIGGER=1 omits the restarts.
"""
import os
import time

from harness import Result, describe_content, require_condition, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, invert_byte, list_slots, run_capfs

CONTENT = os.urandom(MIB)
SERVER_NAMES = ("data-0", "data-1", "data-2")


def get_exit_statuses(cluster):
    return {command: run_capfs(cluster, command, check=False).returncode for command in ("status", "fsck")}


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "image", CONTENT)
    damaged_key = list_slots(cluster, "data-0")[0].key
    write_synced(cluster.mounts[0] / "other", os.urandom(200 * MIB))
    # A start verifies the most recent records, and no record that an earlier start has verified.
    for name in SERVER_NAMES:
        cluster.stop_process(name)
        cluster.start_process(name)
        slot = next(slot for slot in list_slots(cluster, name) if slot.key == damaged_key)
        invert_byte(slot.segment_path, slot.record_offset + slot.chunk_size // 2)
    time.sleep(3)
    require_condition(describe_content(cluster.mounts[1] / "image", CONTENT) == "EIO", "the read did not give EIO")
    time.sleep(2)
    print("before the restarts:", get_exit_statuses(cluster))
    for change_state in (cluster.stop_process, cluster.start_process) if HAS_TRIGGER else ():
        for name in SERVER_NAMES:
            change_state(name)
    time.sleep(5)
    exit_statuses = get_exit_statuses(cluster)
    state = describe_content(cluster.mounts[1] / "image", CONTENT)
    return Result(state == "intact" or 0 not in exit_statuses.values(), {"status": 1, "fsck": 1},
                  exit_statuses | {"read": state})


run_reproduction(check_behavior, "--shards", "1")
