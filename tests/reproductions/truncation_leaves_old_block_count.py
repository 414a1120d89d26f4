#!/usr/bin/env python3
"""A large file with holes is truncated. No fault.

Correct (docs/posix.md, Sparse files): st_blocks is too high only until the commit; this script allows 30 s more.
WITHOUT_TRIGGER=1 uses a file whose segments one command erases.
"""
import os

from harness import Cluster, Result, run_reproduction, wait_until
from support_clients import HAS_TRIGGER, MIB

SEGMENT_COUNT, EXTENT_SIZE = 2000 if HAS_TRIGGER else 100, 16384


def check_behavior(cluster: Cluster) -> Result:
    descriptor = os.open(cluster.mounts[0] / "image", os.O_CREAT | os.O_RDWR)
    for index in range(SEGMENT_COUNT):
        os.pwrite(descriptor, os.urandom(EXTENT_SIZE), index * MIB)
    os.fsync(descriptor)
    os.ftruncate(descriptor, 50 * MIB)
    os.fsync(descriptor)
    os.close(descriptor)
    expected = [50 * EXTENT_SIZE // 512] * 2

    def get_block_counts() -> list[int]:
        return [(mount / "image").stat().st_blocks for mount in cluster.mounts]

    return Result(wait_until(lambda: get_block_counts() == expected, 30), expected, get_block_counts())


run_reproduction(check_behavior, "--shards=1", "--data-servers=1")
