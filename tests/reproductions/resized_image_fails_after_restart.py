#!/usr/bin/env python3
"""Attached images are changed on their own mount, and the daemon then crashes and is replaced.

Correct: each loop device keeps working, because no other client has changed its image.
"""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_reproduction, write_synced
from support_images import attach_image, read_device_byte
from support_restart import crash_daemon

IMAGE_SIZE = 4 << 20


def check_behavior(cluster: Cluster) -> Result:
    mount = cluster.mounts[0]
    write_synced(mount / "source", b"s" * IMAGE_SIZE)
    source = os.open(mount / "source", os.O_RDONLY)
    changes = {"truncate": lambda image: os.ftruncate(image, 2 * IMAGE_SIZE),
               "copy": lambda image: os.copy_file_range(source, image, IMAGE_SIZE, 0, IMAGE_SIZE),
               "allocate": lambda image: os.posix_fallocate(image, 0, 2 * IMAGE_SIZE),
               "write": lambda image: os.pwrite(image, b"w", IMAGE_SIZE)}
    devices = {}
    for name, change_image in changes.items():
        write_synced(mount / name, b"a" * IMAGE_SIZE)
        devices[name] = attach_image(os.open(mount / name, os.O_RDONLY))
        descriptor = os.open(mount / name, os.O_WRONLY)
        change_image(descriptor)
        os.fsync(descriptor)
        os.close(descriptor)
    crash_daemon(cluster)
    return compare_values(dict.fromkeys(changes, b"a"), {name: get_outcome(read_device_byte, device) for name, device in devices.items()})


run_reproduction(check_behavior, "--restart-clients", "--shards", "1", "--mounts", "1")
