#!/usr/bin/env python3
"""A job opens an image, the mount's daemon is replaced by a takeover, and the job then attaches that descriptor to a loop device.

Correct: the device works, because nobody has changed the image.
WITHOUT_TRIGGER=1 omits the takeover.
"""
import os

from harness import CAPFS, Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, write_synced
from support_images import attach_image, read_device_byte

HAS_TRIGGER = not os.environ.get("WITHOUT_TRIGGER")


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "image", b"a" * (4 << 20))
    descriptor = os.open(cluster.mounts[1] / "image", os.O_RDONLY)
    if HAS_TRIGGER:
        run_command(CAPFS, "dev", "restart", cluster.directory, "client-1")
    return compare_values(b"a", get_outcome(read_device_byte, attach_image(descriptor)))


run_reproduction(check_behavior, "--shards", "1")
