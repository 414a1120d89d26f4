#!/usr/bin/env python3
# Slow: it takes minutes
"""The scrub reads all chunks once per --scrub-interval, also while a client keeps writing.

One job keeps replacing 128 small files, with fsync. A byte of an older file is damaged on one data server at a time,
with two scrub intervals between two faults. Correct: the older file stays intact. WITHOUT_TRIGGER=1 omits the job.
"""
import os
import time

from harness import ChildCall, Result, describe_content, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, get_metric, get_status, invert_byte, list_slots

SCRUB_INTERVAL_SECONDS = 22
CONTENT = os.urandom(32 * MIB)
SERVER_NAMES = ("data-0", "data-1", "data-2")


def replace_files(directory):
    for index in range(1 << 62):
        write_synced(directory / f"output-{index % 128}", os.urandom(16 * 1024), os.O_CREAT | os.O_TRUNC)
        time.sleep(0.001)


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "image", CONTENT)
    image_keys = {slot.key for slot in list_slots(cluster, "data-0")}
    if HAS_TRIGGER:
        ChildCall(replace_files, cluster.mounts[0])
    time.sleep(SCRUB_INTERVAL_SECONDS)
    damaged_counts = {}
    for name in SERVER_NAMES:
        for slot in list_slots(cluster, name):
            if slot.key in image_keys:
                invert_byte(slot.segment_path, slot.record_offset + slot.chunk_size // 2)
        initial_count = get_metric(cluster, name, "capfs_data_scrubbed_chunks_total")
        time.sleep(2 * SCRUB_INTERVAL_SECONDS)
        damaged_counts[name] = int(get_metric(cluster, name, "capfs_data_damaged_chunks_total"))
        print(f"{name}: chunk_count={get_metric(cluster, name, 'capfs_data_chunks')} scrubbed_count="
              f"{get_metric(cluster, name, 'capfs_data_scrubbed_chunks_total') - initial_count} "
              f"found_damaged_count={damaged_counts[name]} of {len(image_keys)} "
              f"is_healthy={get_status(cluster)['is_healthy']}")
    state = describe_content(cluster.mounts[1] / "image", CONTENT)
    return Result(state == "intact", "intact", f"{state}, found_damaged_counts={damaged_counts} of {len(image_keys)}")


run_reproduction(check_behavior, "--shards", "1", "--metrics", "--scrub-interval", f"{SCRUB_INTERVAL_SECONDS}s",
                 timeout_seconds=240)
