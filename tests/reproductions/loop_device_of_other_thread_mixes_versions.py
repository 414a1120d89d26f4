#!/usr/bin/env python3
# Variant: DAEMON=no_bpf
"""A program attaches one image twice. For the second loop device, one thread opens the image and another one calls ioctl().

Go programs and thread pools do that without intending to. Mount 0 then overwrites the image in place.
Correct: each later read and write of both devices fails, and the new version stays intact.
WITHOUT_TRIGGER=1 opens the image in the thread that attaches it.
"""
import concurrent.futures
import mmap
import os
from pathlib import Path

from harness import Cluster, Result, compare_values, get_outcome, require_condition, run_reproduction, write_synced
from support_images import BLOCK_SIZE, attach_image, read_device_byte, start_worker_mount

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")
IMAGE_SIZE = 4 << 20


def write_block(device: int) -> None:
    buffer = mmap.mmap(-1, BLOCK_SIZE)
    buffer.write(b"c" * BLOCK_SIZE)
    os.pwritev(device, [buffer], 0)
    os.fsync(device)


def open_image(path: Path) -> int:
    return os.open(path, os.O_RDWR)


def check_behavior(cluster: Cluster) -> Result:
    source, image = cluster.mounts[0] / "image", start_worker_mount(cluster) / "image"
    write_synced(source, b"a" * IMAGE_SIZE)
    with concurrent.futures.ThreadPoolExecutor(1) as pool:
        devices = [attach_image(open_image(image))]
        devices.append(attach_image(pool.submit(open_image, image).result() if HAS_TRIGGER else open_image(image)))
    require_condition([read_device_byte(device, BLOCK_SIZE) for device in devices] == [b"a"] * 2, "a device does not show the first version")
    write_synced(source, b"b" * IMAGE_SIZE)
    actual = {"reads": [get_outcome(read_device_byte, device, BLOCK_SIZE) for device in devices],
              "writes": [get_outcome(write_block, device) for device in devices],
              "image_bytes": bytes(sorted(set(source.read_bytes())))}
    for device in devices:
        os.close(device)
    return compare_values({"reads": ["EIO"] * 2, "writes": ["EIO"] * 2, "image_bytes": b"b"}, actual)


run_reproduction(check_behavior, "--shards", "1")
