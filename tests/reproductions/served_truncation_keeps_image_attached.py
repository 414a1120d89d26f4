#!/usr/bin/env python3
"""A loop device fills the data servers, and an operator empties its image on another mount.

The device's mount executes that truncation itself, because its writes wait for space.
Correct: each later read and write of the device fails, and the image stays empty.
WITHOUT_TRIGGER=1 writes too little to fill the servers.
"""
import mmap
import os
import time

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_command, run_reproduction, wait_until, write_synced
from support_images import read_device_byte

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
MIB = 1 << 20


def write_block(device: int, offset: int) -> None:
    buffer = mmap.mmap(-1, MIB)
    buffer.write(os.urandom(MIB))
    os.pwritev(device, [buffer], offset)


def check_behavior(cluster: Cluster) -> Result:
    image, operator_path = (mount / "image" for mount in cluster.mounts)
    write_synced(image, b"a" * MIB)
    os.truncate(image, 1000 * MIB)
    device_path = run_command("losetup", "--find", "--show", image).stdout.strip()
    device = os.open(device_path, os.O_RDWR | os.O_DIRECT)
    run_command("losetup", "--detach", device_path)
    has_failed = any(get_outcome(write_block, device, index * MIB) for index in range(1, 1000 if HAS_TRIGGER else 10))
    require_condition(has_failed == HAS_TRIGGER, f"has_failed={has_failed} after the writes")
    os.truncate(operator_path, 0)
    require_condition(wait_until(lambda: not get_outcome(write_synced, operator_path.with_name("other"), os.urandom(100_000)), 60),
                      "the truncation has freed no space")
    wait_until(lambda: get_outcome(write_block, device, 10 * MIB) != "ENOSPC" or time.sleep(0.5), 30)
    actual = {"write": get_outcome(write_block, device, 10 * MIB), "read": get_outcome(read_device_byte, device), "size": operator_path.stat().st_size}
    return compare_values({"write": "EIO", "read": "EIO", "size": 0}, actual)


run_reproduction(check_behavior, "--shards", "1", "--reserved-space", "32MiB", disk_sizes={f"data-{index}": "128m" for index in range(3)})
