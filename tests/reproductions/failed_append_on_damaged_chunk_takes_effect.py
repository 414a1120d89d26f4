#!/usr/bin/env python3
# Slow: a compaction is repeated for 60 s
"""A log in the mixed state has a chunk that no member can read until an append has failed. Two mounts append.

Correct: the log has no record whose write failed. WITHOUT_TRIGGER=1 leaves the chunk intact.
"""
import os
import time
from pathlib import Path

from harness import ChildCall, Cluster, Result, get_outcome, run_reproduction, write_synced
from support_data import HAS_TRIGGER, invert_byte, list_slots

RECORD_SIZE = 1000
DATA_NAMES = [f"data-{index}" for index in range(3)]


def make_record(index: int) -> bytes:
    return f"{index:08}".encode() + os.urandom(RECORD_SIZE - 8)


def append_records(paths: list[Path], indices: range) -> tuple[list[int], dict[int, str]]:
    """Returns the successful indices, and the error of the first failed one."""
    descriptors = [os.open(path, os.O_WRONLY | os.O_APPEND) for path in paths]
    successful_indices = []
    for index in indices:
        outcome = get_outcome(os.write, descriptors[index % len(descriptors)], make_record(index))
        if outcome != RECORD_SIZE:
            return successful_indices, {index: outcome}
        successful_indices.append(index)
    return successful_indices, {}


def read_indices(path: Path) -> list[int]:
    content = path.read_bytes()
    return [int(content[offset:offset + 8]) for offset in range(0, len(content), RECORD_SIZE)]


def check_behavior(cluster: Cluster) -> Result:
    third_mount = cluster.directory / "mnt" / "2"
    write_synced(third_mount / "log", b"".join(map(make_record, range(100))))
    slots = [slot for name in DATA_NAMES for slot in list_slots(cluster, name)] if HAS_TRIGGER else []
    for slot in slots:
        invert_byte(slot.segment_path, slot.record_offset + 20_000)
    start_time = time.monotonic()
    indices, errors = ChildCall(append_records, [mount / "log" for mount in cluster.mounts], range(100, 170)).wait_for_outcome(150)
    print(f"duration={time.monotonic() - start_time:.1f}")
    for slot in slots:
        invert_byte(slot.segment_path, slot.record_offset + 20_000)
    time.sleep(20)
    actual = ChildCall(read_indices, third_mount / "log").wait_for_outcome(40)
    expected = [*range(100), *indices]
    return Result(actual == expected, f"last_records={expected[-3:]}", f"last_records={actual[-3:]} errors={errors}")


run_reproduction(check_behavior, "--shards", "1", "--mounts", "3", "--peers", "off", timeout_seconds=300)
