#!/usr/bin/env python3
"""The scrub finds and repairs damage to what a data server needs in order to find a chunk.

On one data server at a time, one byte of the slot of a chunk is damaged, and five scrub intervals pass, after which
`capfs status` reports full replication. All data servers are then killed, and restart with their own disks.
Correct: the file is intact. WITHOUT_TRIGGER=1 damages a byte of the chunk's record instead.
"""
import os
import signal
import time

from harness import compare_values, describe_content, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, SLOT_SIZE, invert_byte, list_slots, wait_until_healthy

CONTENT = os.urandom(MIB)
SERVER_NAMES = ("data-0", "data-1", "data-2")


def check_behavior(cluster):
    write_synced(cluster.mounts[0] / "image", CONTENT)
    for name in SERVER_NAMES:
        slot = list_slots(cluster, name)[0]
        invert_byte(slot.segment_path, slot.slot_index * SLOT_SIZE + 40 if HAS_TRIGGER else slot.record_offset + 40)
        time.sleep(10)
        wait_until_healthy(cluster)
    for name in SERVER_NAMES:
        cluster.stop_process(name, signal.SIGKILL)
    for name in SERVER_NAMES:
        cluster.start_process(name)
    time.sleep(3)
    print("segment_counts:", [len(os.listdir(cluster.get_state_directory(name) / "segments")) for name in SERVER_NAMES])
    return compare_values("intact", describe_content(cluster.mounts[1] / "image", CONTENT))


run_reproduction(check_behavior, "--shards", "1", "--scrub-interval", "2s")
