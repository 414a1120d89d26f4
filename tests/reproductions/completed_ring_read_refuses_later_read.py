#!/usr/bin/env python3
"""A completed io_uring entry does not fail a later read with an explicit offset.

The entry was a read too, and had the offset -1 for a local file, whose descriptor number is reused.
"""
import os

from harness import Cluster, Result, compare_values, require_condition, run_reproduction, write_synced
from support_io_uring import IORING_OP_READ, Ring

BLOCK_SIZE = 4096
CURRENT_POSITION = 2**64 - 1


def read_after_descriptor_reuse(cluster: Cluster) -> int | str:
    write_synced(cluster.mounts[0] / "first", os.urandom(BLOCK_SIZE))
    ring, buffer = Ring(), bytearray(BLOCK_SIZE)
    write_synced(cluster.base_directory / "local", bytes(BLOCK_SIZE))
    local_descriptor = os.open(cluster.base_directory / "local", os.O_RDONLY)
    written_size = ring.run_transfer(IORING_OP_READ, local_descriptor, buffer, BLOCK_SIZE, CURRENT_POSITION)
    require_condition(written_size == BLOCK_SIZE, f"the read of the local file gave written_size={written_size}")
    os.close(local_descriptor)
    descriptor = os.open(cluster.mounts[0] / "first", os.O_RDONLY)
    require_condition(descriptor == local_descriptor, f"descriptor={descriptor}, expected {local_descriptor}")
    return ring.run_transfer(IORING_OP_READ, descriptor, buffer, BLOCK_SIZE, 0)


def check_behavior(cluster: Cluster) -> Result:
    return compare_values(BLOCK_SIZE, read_after_descriptor_reuse(cluster))


run_reproduction(check_behavior, "--shards", "1", has_control=True)
