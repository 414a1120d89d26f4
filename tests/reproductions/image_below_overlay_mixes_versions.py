#!/usr/bin/env python3
"""A loop device that is attached through overlayfs returns no bytes of a version that another mount has written later."""
import os

from harness import Cluster, Result, compare_values, get_outcome, run_command, run_reproduction, write_synced

IMAGE_SIZE = 64 << 10


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "image", b"a" * IMAGE_SIZE)
    overlay = cluster.mount_overlay("overlay", cluster.mounts[1])
    device = run_command("losetup", "--find", "--show", "--read-only", overlay / "image").stdout.strip()
    descriptor = os.open(device, os.O_RDONLY)
    run_command("losetup", "--detach", device)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_RANDOM)
    first_byte = os.pread(descriptor, 1, 0)
    write_synced(cluster.mounts[0] / "image", b"b" * IMAGE_SIZE)
    last_byte = get_outcome(os.pread, descriptor, 1, IMAGE_SIZE - 1)
    os.close(descriptor)
    return compare_values((b"a", "EIO"), (first_byte, last_byte))


run_reproduction(check_behavior, "--shards", "1")
