#!/usr/bin/env python3
"""A follower that only calls FIONREAD sees each append of another mount after a bounded time.

The kernel answers that call from its cached size, without a request.
"""
import fcntl
import os
import struct
import termios

from harness import Cluster, Result, compare_values, run_reproduction, wait_until, write_synced

TIMEOUT_SECONDS = 60


def count_readable_bytes(descriptor: int) -> int:
    return struct.unpack("i", fcntl.ioctl(descriptor, termios.FIONREAD, bytes(4)))[0]


def check_behavior(cluster: Cluster) -> Result:
    write_synced(cluster.mounts[0] / "log", b"first")
    reader = os.open(cluster.mounts[1] / "log", os.O_RDONLY)
    # The writer stays open and does not sync.
    writer = os.open(cluster.mounts[0] / "log", os.O_WRONLY | os.O_APPEND)
    size = len(b"first")
    for record in (b"second", b"third"):
        size += os.write(writer, record)
        if not wait_until(lambda: count_readable_bytes(reader) == size, TIMEOUT_SECONDS):
            break
    return compare_values(size, count_readable_bytes(reader))


run_reproduction(check_behavior, "--shards", "1")
