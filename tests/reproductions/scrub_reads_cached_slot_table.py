#!/usr/bin/env python3
"""The scrub verifies the slot of a chunk on the disk, not its copy in the page cache.

One byte of a slot is damaged on the block device of a data server, and five scrub intervals pass. The server then restarts
with an empty page cache, as after a reboot. Correct: the scrub has stored the intact record again, so the file is
intact. WITHOUT_TRIGGER=1 evicts the segment from the page cache after the damage.
"""
import mmap
import os
import time
from pathlib import Path

from harness import Cluster, Result, compare_values, describe_content, require_condition, run_reproduction, write_synced
from support_data import HAS_TRIGGER, MIB, SLOT_SIZE, invert_byte, list_slots, move_state_to_loop_device

CONTENT = os.urandom(MIB)


def evict_cached_pages(path: Path) -> None:
    with open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def check_behavior(cluster: Cluster) -> Result:
    image_path = move_state_to_loop_device(cluster, "data-0", size="128M")
    write_synced(cluster.mounts[0] / "image", CONTENT)
    slot = list_slots(cluster, "data-0")[0]
    with open(slot.segment_path, "rb") as segment, open(image_path, "r+b") as image:
        slot_bytes = os.pread(segment.fileno(), SLOT_SIZE, slot.slot_index * SLOT_SIZE)
        with mmap.mmap(image.fileno(), 0) as mapping:
            image_offset = mapping.find(slot_bytes)
        require_condition(image_offset >= 0, f"the image does not contain slot_index={slot.slot_index}")
        invert_byte(image_path, image_offset + 40)
    if not HAS_TRIGGER:
        evict_cached_pages(slot.segment_path)
    time.sleep(10)
    print("is_healthy before the reboot:", cluster.is_healthy())
    cluster.stop_process("data-0")
    evict_cached_pages(slot.segment_path)
    cluster.start_process("data-0")
    return compare_values("intact", describe_content(cluster.mounts[1] / "image", CONTENT))


run_reproduction(check_behavior, "--shards", "1", "--data-servers", "1", "--data-replicas", "1", "--scrub-interval", "2s",
                 "--peers", "off")
